# Review of the last changes before 0.6.0

It covers `4ef9e61f` to `cd72a4cb`, and was made by somebody who wrote none of that. **All was read, and nothing was staged.**

## Finds

| where | what could happen | now |
|---|---|---|
| Leads, `1b7cdd09` | A lead from the trials at a liar ended the wider look at its news. A second liar on that lead's trail went unnamed, and 0.5.0 named it. | Mended in `3f2418b6`, with no test |
| Leads, `f6cf2e3a` | A `why-not` on over 16 nodes searches behind no false step once it has a cure. 0.5.0 read those trails, and could name a liar there. | [Open](../open-bugs.md) |
| Archive, `dd83f467` | A read-only key could have every witness download blocks and append them to its copies (P34). | Mended in `6ea434fc` |
| The same | One liar could hold up each `recover` and `accept-loss` for ten minutes, or force `--without-archive` (P18). | The same. Two lying witnesses of one log still can. |
| Sealing, `78090212` | A proposal that was refused at once counted as a slow leader. So a clock step, or two liars in a row, stretched the timeout for a dead leader too (P20). | Mended, with no test. After leaders that really were slow, a dead one can still keep its place for 10 s. |
| Decoded pages, `c70d5e21` | A kept page holds on to the buffer of its whole list, which its weight leaves out. | Open, and not measured |

## Speed changes in which nothing was found

| change | what was held against it |
|---|---|
| Bisection for acknowledgements | Each place that logs a batch also sets the last acknowledgement, restarts and renewals included. A receiver alone cannot break the order. Logs before format 5 are read in turn. |
| Trimmed saved answers | The trimmed proof is checked, and used only if it gives the same answer. Evidence is kept. |
| Decoded pages | A page is lent only for its log, id and hash, and none of a lost block. |
| Notes out of the kernel | The code moved unchanged, and its cache still lasts one question. |
| Held replays and confirmations; the guess of `get` | They change only when a task is asked for. The verdict asks for whatever it lacks. |
| Reading by position; kept leaves of records | Each leaf is still checked against its parents before it is kept. |
| The kept trial of `effects` | Its key has the state of the past and the input, and it lasts one question. |
| The refill's list of other nodes' logs | It is dropped with each seal, roster and incarnation. |

The changes to `why-late`, `effects` and observed tables were only skimmed. Their judges are better at that.

## Changed tests

| change | as strict? |
|---|---|
| `a_lead_behind_any_number_of_liars_…` no longer forbids a search of the logs, and `costs-quiet.json` has up to 18 trips for 12. | Weaker on cost, as decided. Stricter on naming liars. |
| `known_issue_no_wrong_answer_of_an_earlier_release_passes_offline` is gone. | Yes. The same 24 files are now listed exactly. Five still omit a cause, and for those the new test asserts only `Unsearched`. |
| `most_true_older_answers_keep_their_outcome` is new. | It lets one true older answer in eleven show `unknown` offline. |
| The new judge in `dead_routes.rs` leaves out stories in which the change alters a liar's own route. | That excuse came after two omissions. It is fair, since no trial can know a liar's reply. |
| The archive's count of objects: 2 catalogs became 8. | Yes. Each of four keepers has its own, and the pieces are still uploaded once. |
| The judges of `not_originated` and of late effects, the pages of a topic's history, the manual's links | Stricter |
| Seeds that run side by side, and CI's split into two filters | Yes. The seeds and bounds are the same, and each filter is the other's complement. |
| Two recorded examples about a link's return | Meant. `mended.rs` states both results. |
| Two queries left `encoding.txt`; the words of the runner-up; the fixtures in `sharing.rs`, `cache/pages.rs` and the seal's fleet | Yes |
| Earlier: `e3741680` | Stricter: it sees the archive's metric at 0 and at 1. |
| Earlier: `adf68f4b`, `4ef9e61f` | Stricter: the same bound must now hold. Why it began to hold is untraced, and the journal says so. |

## Two tests that the full run then broke

- The config of the tap's capture tests had empty paths, which are now refused. It has two unused names instead.
- `a_start_is_an_effect_of_the_room_that_it_needed` asked that no vertex is about `admitted(a)` in a pool with room to spare. `effects` now rightly lists the room that the start leaves, which would have been one less.
  That renews `admitted(a)`, and renewals are vertices. The test now pins every vertex of that answer which is no renewal.

A second reader found both changes sound. The second test newly accepts only renewals of `admitted(a)`, and is otherwise stricter.
