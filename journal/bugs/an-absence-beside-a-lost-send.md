# A dropped message that its sender had lost

**Found by** a sweep of fresh simulator seeds (9300000507). `why-not` verified the absence of an offer that a liar had acknowledged and dropped.

**Cause.** The absence of a belief is not replayed if the sender's log has no such send. This sender had lost the end of its log, with the send.

**Fix.** If the answer names a sender for lost data, each absence that rests on it is replayed. That holds the receiver against the signed batches in its own log.

**Test.** `a_dropped_message_is_no_verified_absence_although_its_sender_lost_it`.

**Cost.** One replay for each such absence.
