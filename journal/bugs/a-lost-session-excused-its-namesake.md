# A batch of a lost session excused a liar that ignored a later one

**How it showed.** In simulator seed 2300011126, `why` verified a step of a liar that had kept an offer out of its index. Only the correct sender was named, for its lost data.

**Cause.** A session is numbered by the position of its `Open`. The sender was restored from a backup, and opened its next session at the position of the lost one.
The search for the batch with the disputed send stepped over the reset, and found the lost session's batch for that position. That batch proved the sender's loss, which cleared the receiver.

**The next member.** A withdrawal from the lost session did the same without any search, since its position was later than the new offer's. That answer was complete.

**Fix.** If the receiver holds a commitment with the same session number from another incarnation, only batches from the last start of that session count.
A start with no reset before it breaks the chain of batches, and names the receiver.

**Tests.** `a_batch_of_a_lost_session_is_no_excuse_for_ignoring_one_with_the_same_number`, which also has the correct receiver, and the seed.

**Cost.** A dispute that spans a restart of the sender reads the link's batches since the disputed one. If those are too many, it is a gap.
