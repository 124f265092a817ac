# `changes` at a quarantined node was complete

**Found by** an independent test of the clients, on 0.6.0.

**How it showed.** A feed kept five observations while its node was quarantined, and logged them after the readmission. `changes --node` about a window that ended in the quarantine left them out, and exited 0.

**Cause.** A leaver's window ends at its exclusion, which is right for the fleet. A question that named the node took the same path.

**Fix.** If the named node is not in the fleet at the window's end, and its log ends earlier, that is a gap. The first fix gave it for a retired node too, which a test in `departures.rs` refused. It now takes a quarantine.

**Test.** `what_a_node_seals_after_its_readmission_changes_no_answer_about_its_quarantine` now asks about that node too. **Cost.** For a node that was ever quarantined, a window before it was added or after it was retired is a gap as well.
