# A record that merged runs and snapshots leave out

**Found by** a review of the index, and then by staging that lie for each event of five changes.

**How it showed.** A liar logged a change truly, and dropped it from its later merged runs and snapshots. Two `get`s then disagreed. A `history` between them could have a permanent gap, and name nobody.

**Cause.** The replay saw that the index ended otherwise than its changes led to. But it tried claims only at the window's end, and the index contradicts itself only in the block where the record drops out.

**Fix.** It searches for that block by halving, and tries `misindexed` there. That claim is false of every correct log, and is only tried on one that has contradicted itself.

**What no bounded check can find.** A question that begins after that block sees an index that agrees with itself. If the record was derived, received or sent, the rules or a peer still give it away.
An input whose effects are dropped with it, and were never sent, leaves the answer of a node that took it back. To read each block's own run would not help, since a liar can leave the record out of that as well.
Only reading every record does, as witnesses do. The answer lists the node once they have.

**Test.** `a_history_between_two_answers_that_disagree_names_the_liar` failed before. `what_follows_at_a_correct_node_has_its_true_causes_or_names_the_liar` leaves out every subset of those events, and passed at once.

**Cost.** None in a correct log.
