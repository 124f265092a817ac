# Clocks that were behind hid a rollback

**How it showed.** A node was restored with its witnesses and the notaries, with clocks behind, and was down when the rollback was proven. Complete answers lacked its confirmed writes.
The author of the [earlier fix](only-the-node-admitted-a-rollback.md) had left this as a known issue. The developer who wrote a test for it found the second row below.

| case | cause | fix |
|---|---|---|
| The node is down. | Its log has other blocks with the lost times. Only the node remembered how far the restored notaries had sealed it. | The asker reads that from the row: it has stood still since before the proof, and was not sealed late, as one that witnesses give back is. It then looks for a start since the backup, with the node's own code. |
| The only newer disk is at a restarted node without a seat. Nothing was proven, and that node did not record. | It takes no seal that is earlier than its last, so it asked for any row at all. Notaries ask to see a node's seal only if it asks for a height beyond theirs. | When it is given such an early row, it asks for a later height. |

**Tests.** `writes_that_it_lost_while_clocks_were_behind_are_a_gap`, `a_node_without_a_seat_shows_its_later_seal_to_notaries_with_clocks_behind` and `a_log_that_is_whole_has_no_such_gap`, in `crates/lab/src/sim/losses/absent.rs`.

**Cost.** One more log query, and two more times for each lost seal in a saved answer. A node with a whole log can have this gap while it is down, if it restarted after the backup and stopped between the restore and a late proof.

**What is left.** If the restored notaries had sealed the node beyond the lost seal, the gap closes when its row moves again, until it admits the loss (`known_issue_they_stay_a_gap_if_it_returns_and_has_yet_to_hear_of_the_rollback`).
That row is just like one of a node that restarted after the backup and lost nothing. To keep the gap would give such nodes one for good, after every backup of a stopped fleet.
