# A kernel that checks drafts, and older answers as drafts

## The problem

"Verified" rested on all of `check`. A search could call `take_as_read` on any absence, add links that nothing checked, and choose which checks ran.
One type, `Graph`, held both the checks' state and the search's. And about 140 lines asked which checker had saved a file, since today's search
had to run on an old proof's pages.

## The kernel

A search fills a `Prover` with vertices and edges, and hands over a `Draft`. `Prover::check` gives a `Checked`, and an answer takes its statuses from that alone.

| option | result |
|---|---|
| Search first with no checks, then check the draft | Not built. Searches steer by statuses (leads, hunts, cures), so each vertex would be checked twice, or the searches rewritten. |
| The search may have a vertex checked early, and the kernel makes up the rest | Chosen. The search says when, and never how. A private ledger keeps anything from being checked twice. |
| A crate for the kernel | Left for a time when nobody edits these files. Module privacy holds the boundary until then: `Mark::settle`, `Checked` and the ledger are the kernel's, and an `impl Prover` cannot reach the search. |

`Graph` derefs to `Prover`, so the search's code stayed as it was, but for about 50 borrows.

Mutating drafts found what the old checks had left to the search:

- A message that had arrived passed as in flight. Only the receiver's replay was checked, not what it showed.
- An absence, or a tuple that stayed, was never held against its own lookup. The root's replay was the search's choice.
- No edge was checked at all.

**What it does not do.**

- It runs no trials. For a link that only a trial shows, it demands that the rules can carry a change from one end to the other (`Program::upstream`), at any node. That refuses another prefix or another job, and not a bystander of the same one. So the client still runs the search.
- The lists of observed tables, and their `doubt` rules, are still the search's.
- A search can drop a gap that an early check has listed. The vertex stays unverified.

**Size.** `kernel/` and `prover/` have 2,540 lines, and `rule/` 2,800. With the comparisons of links, cells and losses, the `impl Prover` files have 5,900. The lookups in `queries/` are trusted too.

The prover no longer imports the search. By the items that they import, the files now form circles of 43 (the search), 40 (lookups and replay), 11 and 11.

**Wrong guess.** After 887 stories and 240 cases with no refused link, the rules for links seemed whole. A sweep then found that a trial's edge from an address to a cause of one of its prefixes was refused, one seed in 70. A new kind of link needs a sweep.
After the fix, 7,500 questions under fresh random rules had none refused.

## Older answers

The file's graph becomes a draft (`verdict/claims.rs`). The counts are for 212 answers of 0.4.0, of which 60 are known to be wrong.

| option | true ones refused, of 152 | wrong ones that pass, of 60 |
|---|---|---|
| Each lookup has its own excuse (before) | 12 | 0 |
| The draft alone, not run but counted from the reasons of the next row | about 6 | about 37 |
| The draft, and today's search too where it lacks no page (chosen) | 6, all of which passed before | 23 |
| The same, with any lasting gap of a search that lacks pages | no fewer, and one true answer of 0.5.0 more | 23 |
| Exit 3 wherever a cause rests on a trial | most why-nots in a large fleet | not measured |

The 23 have true vertices, and name a bystander or omit a cause. They exit 0 with a `CHECKS` line, and the cluster can refute them. That is the price of deleting the branches.
A saver can always withhold a page that only the search reads, so the second search guards against an old release's mistakes, and not against a forger.

Of 0.5.0, all 151 answers from a cluster of 20 with two liars pass, and all five from 2,400 nodes. Of 2,599 from its own tests, today's search finds other causes, links or gaps for 21. Eight are its known issues, and its judge passed most of the rest.
Two more lack the page of an observation: a search meets one in a span or as a snapshot's copy, and `claims.rs` can only guess which.

A draft is read with three differences, each `claims.is_some()` in one line: two lookups that only a search uses are skipped, and a trace may begin without the pages that place the lookback.
Turning off cells, or the solving of sums, proved no further file.

## Recorded answers

Whole answers would take megabytes, and any two changes would conflict in them. So a record has one line for each: a summary, and a hash of all but `stats`. The answers stay in the temporary folder, and a failure names the two files to compare.

The crates [have since been split](five-crates-for-the-checker.md), and older answers now have [their causes tested](testing-the-causes-of-older-answers.md).
