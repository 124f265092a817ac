# Gaps and faults only grow

**Problem.** A review of 0.6.0 found that `verified` had one owner and `complete` had none. `explain` cut the list of gaps in eight places and the list of
faults in two, and then called the answer complete if no gap was left. So the marks of a complete `why` depended on who served the pages of its tests, the
outcome of a complete `why-not` on whether an overdue node was back, and a liar that only a test or a side trail had proven was forgotten.

**Decision.** Outside `crates/proof`, both lists can only be read and added to, and `Checked::is_complete` gives `complete`. A search that may do without a
lookup runs it under `Prover::optional`. The gaps that it meets there are kept out of its sight, so that it goes the same way as before. But the kernel
remembers each that may fill, and lists it at the end. Faults simply stay. A graph that is built aside hands its own over by `take_over`.

These gaps may still be dropped, each by a rule in `proof/src/optional.rs`:

| gap | why |
|---|---|
| One that can never fill | Every asker meets it, so the answer is the same for all. |
| The unsealed end of a node that the seal shows to be cut off | The answer does without it after the return too. |
| The same for a node whose links were all down, in the test of a cure | Nothing that it did could reach the asked node. |
| A feed that is behind, in a look at another time | The search of observed tables raises these itself, as probes. |
| Any, in the graph of an earlier release's file | That release did not read the pages, and `check` says so. |

**Options.** Listing each gap at once was not built: some 60 places steer by the list, and each would have stopped early beside a gap that only a side look had met.
Keeping the feeds' own doubts made `why` partial beside each dead peer, which failed `a_session_that_the_peer_closed_…`. Keeping the gap at a node whose links were all down
failed `a_lost_selection_does_not_wait_for_a_node_that_its_peers_have_given_up`.

**Cost.** No further lookups. An answer is now partial if only a test lacks a page, or needs the end of a node that is overdue and not yet cut off. That lasts
from 10 s to 18 s after a death. One of about 980 staged tests had pinned such an answer as complete: `a_dead_node_is_a_gap_only_where_it_could_have_sent_the_route`.
It now demands the gap until the cut-off, and a clean answer with the same causes after it.

**Not changed.** In a large fleet, a `why-not` that has its cure does not search on behind a false step. It does not read those logs, so it cannot name a liar among
them, as 0.5.0 could. That search can lead through most logs of a fleet. A build that is repeated for a cut-off node's end also starts without the faults of the first.

**Tests.** That changed test fails without the kernel's memory of gaps. `a_page_that_is_left_out_changes_no_complete_answer` now compares whole answers and has `effects`
too, but it passes either way: no test of its stories reads a page of its own. No staged story has a liar that only a test proves. A build that logged such events met
two in the simulator, from seed 72000000000 on, so that did happen. The type of the list now rules it out. The 220 seeds from 72000010000 on broke no promise.

**For whoever goes on.** That asking again keeps each verified vertex is still the search's claim, and not the kernel's. A value that makes a count of derived tuples too
low is not traced. And the graph of an older `why-not` that leads to an excluded node can meet a gap that its search did not: 8 of 2,225 answers of 0.6.0 would be
`REVISED` for that, if today's search ever drew them otherwise.
