# Five crates for the checker

## The problem

The [kernel](a-kernel-that-checks-drafts.md) shared a crate of 59,000 lines with the searches. Module privacy was its boundary, and an edit anywhere rebuilt all of it.

## The layout

| crate | lines at the split | holds |
|---|---|---|
| `sealed` | 10,400 | Seals, one log's reading and replay, evidence |
| `lookups` | 10,900 | `LogQuery`, and `LogCheck`, which runs it |
| `proof` | 6,900 | `Verifier`, `Prover` and the kernel |
| `explain` | 29,800 | The searches, their trials, and rendering |
| `check` | 1,800 | Saved files, and the public names |

| option | result |
|---|---|
| The lookups in `proof`, as planned | 18,000 lines, half of them the search's lookups. Nobody could tell the kernel by its crate. |
| The lookups in `sealed` | It leaves the circle of 40 files between replays and lookups. |
| A crate for the lookups | Chosen. A replay no longer names the queries that follow it (`queries/follow_ups.rs`), which broke that circle. |
| Rendering in `check` | It reads most of the search's state, which would all have become public. |
| Renaming `Graph` to `Search` | Not done. It is a graph, and four other types in its crate are searches. |

## What the split opened

Whatever crossed a crate had to become `pub`, and so reached the finder and the gateway too. Reading that list found these. The first three were new.

| hole | now |
|---|---|
| A caller could write a finding into a log's agenda, or into a `Finished`. | Both are read-only outside `lookups`. |
| A caller could put any row into a certified seal. | `sealed` picks the row from the question. |
| The search's entry point dropped the logs that the seal does not name. | `Findings::new` does. |
| A search could push a fault, with no evidence checked. | The list only grows inside `proof`. |
| A search could give a vertex the body of another log's record, or a message that was never sent. | Steps and observations name their node, and the kernel compares. |
| A search could swap marks, ids or bodies after the checks. | A mark knows its vertex, and `Checked::status` compares. |

The last two are checked at run time. Private fields would have done it at compile time, at the cost of an accessor in some 2,000 places.

`tools/switch-off-checks.py` had stopped working, since the lines that it patches had moved. Once mended, it showed that the test of page hashes passed without any check of them. A new test swaps one page at a time.

## What was not reached

| aim | state |
|---|---|
| A kernel under 5,000 lines | `proof` has 6,900, or 5,600 without comments and blank lines. `kernel/` and `prover/` have 2,600. About 250 more serve only the search. The rest decides a status, a gap or a fault, so moving it out would only hide it. |
| Fewer lines than `check` had in 0.5.0 (48,845) | About 60,000. The growth is features: the tests of causes, deadlines, the fleet's notes, cut-offs and observed tables. A search for shared runs of 8 lines found no copied logic in these crates. A search for public items that nothing names found two dead functions, both in `roster`. |
| No import circle of over ten files | One is left, of 33 files in `explain`. They all extend `Graph`, which holds each search's state. Moving those 25 structs to files of their own would end the circle of imports and not that of calls, and would open about 70 private fields to the crate. So it was left. The cure is a type for each verb's search that borrows the graph, as `observed::Inquiry` does. |
| One `World` for all what-ifs | Not built. See below. |

Three of the seven what-ifs already run on `rules::Model`: the trials of `why` (a script of changes over a period), the runner of `why-not` (edits to the state at one time, loaded as they are needed) and the
grounds of `effects` (an empty fleet). They differ in how the state is loaded, which is most of their lines. The other four cannot use a settled model:

- A rehearsal evaluates one rule on the rows that a lookup has already read. It is what lets a `why-not` in a large fleet do without trials.
- `WhatIf` runs inside one log, at the node that serves it.
- The search for a liar's owed news runs its rules at each past instant.
- The rules of observed tables cannot be run forward.

So only the loaders of `why` and `why-not` are worth merging. The plan put that at 1,500 lines.

[A later audit](../runs/an-audit-of-dead-code.md) moved 260 lines out of the kernel, and says where each aim ends.
