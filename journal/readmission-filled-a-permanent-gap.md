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

**What is left.** Where the fleet's roster still had the node, in the second or so after its log ends, or where the readmission noted no end, the gap still fills after `readmit`, with what the node really logged.
`known_issue_a_permanent_gap_from_before_the_fleet_took_up_the_quarantine_stays` and `known_issue_a_permanent_gap_outlasts_a_readmission_that_notes_no_end` show both.
No fix was tried. In the first case the node was a member, and the same gap is promised to fill until the quarantine is signed, so keeping it would withhold a true answer for good. In the second, the roster does not say where to stop reading.
