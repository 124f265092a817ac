# Both branches of a log stay readable

**Found by** a review of changed tests, and shown on real processes by an independent test of restores.

**How it showed.** A node confirmed one write before a restore and another after it, and then its machine was lost. A spare had the first write, and no question could read it.

**Cause.** A seal has one head for each log. Only a running owner could bring the other branch's writes back, and then only the last of each key.

**Fix.** `recover` signs the head of the other branch into the roster, with its fork and its keepers. A `get` about a time on that branch reads it in place of the row (`check/src/losses.rs`).
The time is still in doubt, so the answer has its gap and does not exit 0. A head counts if it is under the owner's present key, or a seal or the operator vouches for it.

| rejected | why |
|---|---|
| Have the keepers write the old inputs into the log. | Only the owner can sign its log. |
| Note only the head's hash, in format 3, and let askers fetch the head. | A keeper or gateway could then leave the branch out, and every kind of proof would need a new part. |
| Let every verb read the branch. | Its messages are missing from the restored logs of its peers, so no trail could be checked. |

**Test.** `the_writes_of_both_branches_stay_readable_even_if_their_node_is_gone`.

**Cost.** Roster format 4, which 0.4.0 cannot read. A roster moves to it only in such a recovery, and not while a running node is on 0.4.0. The branch has only the copies that survived: nothing copies it again.
If clocks were behind, the two branches share dates, and `get` about those shows the lost one.
