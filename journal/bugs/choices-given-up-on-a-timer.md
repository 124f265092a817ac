# Choices given up on a timer

**How it showed.** After `accept-loss` on a log that could not be rebuilt, a confirmed choice was lost if the peer whose message allowed it stayed away for two minutes.
Any restart in the meantime lost it too. So it was with a choice that a spare gave back.

**Cause.** A choice can be logged only with its causes. The refused ones were kept in memory, with a deadline.

**Fix.** There is no deadline, and the log lists them as writes that changed nothing, which every release skips. A snapshot keeps only the last piece of such
writes, so each piece says where the list starts. A starting node reads it from there once it has those blocks, and logs it again after each snapshot, so that expiry takes nothing.
While the list is unread, a client's first write of each choice is logged as cancelling it.

| option | why not |
|---|---|
| A file in the data folder | The next lost disk takes it. |
| The list in each block that has a snapshot | Only the packer knows, as it closes the block, whether it takes one. |
| An index key for each choice | Witnesses of earlier releases check the index, and would prove a lie. |

**Tests.** `crates/lab/src/sim/losses/choices.rs`: a long absence, restarts and lost disks, expiry, and a second loss.

**Cost.** One try a second for each choice that waits, for as long as it does, and a few records for each after a snapshot. A choice can take effect long after the loss, unless its key is written.

**Wrong guess.** That logging the list after each snapshot was enough for a second loss. That is done at most every 30 s, so the remnants follow the snapshot's piece too.
