# A partition hid a filter, and a cut-off took back a reset

**Found by** independent tests of quorums and of histories in 0.6.0, as the cases `quorum_partition_hides_a_filter` and `history_cut_off_takes_back_a_verified_reset`.

**How it showed.** Five of ten nodes were cut off together, and one of them put a filter. After the healing, `why-not` among them was complete, and left that filter out.
And a partial `why-not` verified the reset of a dead peer, which the complete one lacked once that peer was cut off.

**Cause.** In a small fleet, `does_without` drops a sender that is cut off if the tuple would be absent by the notes from before its silence. It did not ask whether
the receiver had been on the same side. And it takes the sender's reset out of the answer only after 18 s.

**Fix.** A sender is needed if the receiver had a live session with it, or was cut off too and had not given it up. Both are facts of the receiver's log and the
seal, so they do not change with the sender's return. While a sender is only overdue, the same trial is run as if it were cut off. If the answer would then do
without it, its reset is a lead and not verified. That also holds for one that is cut off and that a check needs only until it is back. The first version left
that out, which a test of the fix found as `return_takes_back_a_verified_reset`.

**Option that lost.** To show the reset always brings back a gap at the dead node, as [the list of open bugs](../open-bugs.md) had recorded.

**Tests.** `a_filter_among_nodes_that_were_cut_off_together_is_a_cause`, and the two in `cut_offs.rs` that end in `…_takes_back_nothing_that_was_verified`.

**Cost.** A `why-not` on the smaller side of a partition reads the ends of its nodes' peers, and is partial until those are back. In a small fleet, one beside an
overdue peer that was reset also reads the fleet's notes.

**What is left.** A node that only the notaries cannot hear, and that has nothing standing at any peer, still looks dead. An input that it gives and filters then is no cause.
