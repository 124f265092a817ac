# A readmission filled a permanent gap

**How it showed.** An independent tester of the fixes followed `effects` along a chain with a quarantined node. It stopped before that node, although the effects there and beyond were sealed. After `readmit`, the same question was complete,
and counted the route at the excluded node as live. A tester of the core saw `history` list changes during a quarantine that a complete `changes` left out.

**Cause.** The search for a receive needed the log up to the longest transit time, even if the receive came at once. And only questions to the whole fleet knew where a readmitted node's log had ended.

**Fix.** A receive is sought in as much of a log as is sealed, and only its absence is a gap. If the fleet's roster had a node out at the end of the window, each query that reads that far goes as `Task::Until`, with the end that the readmission noted.
Nothing is live at an excluded node, unless the question is about that node.

**What would not work.** The node's own log cannot tell its quarantine from the time between `readmit` and its start, whose gap has to fill. So the fleet's logs decide, as they do for `find`. They are not asked if the node's log shows that it was back.

**Tests.** `effects_go_through_the_sealed_part_of_an_excluded_node_and_it_holds_none_of_them` and `a_readmission_fills_no_gap_of_the_quarantine` in `crates/check/tests/lies/departures.rs`. `but_it_fills_one_of_the_time_since` guards the other side.
The history checker's `gaps_fill_after_healing` demanded that this permanent gap fill. It now lets it stay, for a window that ends in the quarantine and no other.

**Cost.** A question that meets a readmitted node reads one more block of its log, and one of every log if it is about the quarantine.

**What was left.** Three kinds of gap still said that they were permanent and filled after `readmit`. A developer found the last by reading.

| gap | now |
|---|---|
| The time between the end of the log and the fleet taking up the quarantine | Has `retry`. The node was a member then, so keeping the gap would withhold a true answer for good. |
| The quarantine itself, if the readmission noted no end | Stays, as a permanent gap beside what the log shows. |
| A send that the node had not sealed, behind a step of another node | Has `retry`. |

The tests are `a_gap_from_before_the_fleet_took_up_the_quarantine_says_that_it_may_fill` and `a_permanent_gap_outlasts_a_readmission_that_notes_no_end`, which replace two known issues, and `so_does_one_for_a_send_that_it_had_not_sealed`.
A gap at a quarantined node now costs one block of every log. Under a quarantine that is never lifted, the first and third kind keep `retry`, like a dead node's gap, until `retire`.
Setting `retry` on every such gap was rejected: most never fill. The history checker is unchanged, since the gap that it lets stay is the one that must.
