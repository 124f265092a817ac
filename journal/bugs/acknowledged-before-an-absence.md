# A message that was acknowledged before an absence

**Found by** a sweep of fresh simulator seeds (9300002627). A receive passed its check, although its node had acknowledged it 7 s before it logged it.

**Cause.** The liar was paused, and logged the batch as it caught up. By its date the batch had run out, so there was no link by which to look for acknowledgements,
and the send was older than the span that the sender was asked about. A first fix, which went by the sends of that span, failed for the second reason.

**Fix.** For a receive whose batch is older than the hold time, the sender is asked for the first acknowledgement of that send. One from before the receive is tried as evidence, unless it shows only a lost disk.

**Test.** `a_message_that_was_acknowledged_before_an_absence_is_not_verified_after_it`.

**Cost.** One lookup for each such receive.
