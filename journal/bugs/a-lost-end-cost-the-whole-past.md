# Accepting the loss of a log's end gave up its whole past

**How it showed.** An independent test of the operator's tools put a node and its witnesses on a backup that was 4 s old. The node waited for "its whole log", and `accept-loss` made all earlier time a gap, beside four sound copies.

**Cause.** Notaries take only heads that extend the sealed one. Without that head's blocks, a node can extend it only by a total loss.

**Fix.** `accept-loss` first makes the plan of `recover --restored NODE`. If that keeps an earlier head, it signs that era. Without the root key, or if another log would get a doubt, it refuses and names the command.
`--whole-log` does what it did before.

| option | verdict |
|---|---|
| Let the node go on from the earlier head | A liar could then take back what was sealed. |
| Prove the old blocks by the peaks that notaries keep | Only whole subtrees are proven. A backup of 30 blocks under a head of 32 would keep nothing. |
| Only refuse, with advice | The manual's steps for a part that a retired witness has would stop working. |

**Test.** `the_accepted_loss_of_the_end_of_a_log_keeps_its_past`.

**Open.** If every copy lacks a block since the last snapshot, and the end is there, the code still gives up the past, by our reading. Two tries in the simulator did not show that. We tried the era for that too. With a flipped bit in all copies, the node did not go on from the head that the plan chose, most likely because a survey does not know of damage that nothing has read.
So the command leaves that case to the node, which keeps the writes on both sides.

**Cost.** An era has no place for the reason that `--why` gives. For a node that does not record, the command first surveys the fleet.
