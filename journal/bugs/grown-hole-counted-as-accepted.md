# A hole that grew after `accept-loss` counted as accepted

**How it showed.** An independent test of data loss removed one block from every copy, accepted that, and then removed the 43 blocks before it. No copy counted as missing, `accept-loss` found nothing to accept, and the gap said `retry` for good.

**Cause.** A hole was excused if an accepted loss had its last block.

**Fix.** The accepted losses are taken off the hole from its end, one after another. What is left is owed, unless it is past the retention. The owner and the keepers go by the same function, `Hole::owed_until`.

**Tests.** `an_accepted_loss_excuses_only_its_own_blocks`.

**Cost.** None.

**Limit.** Before the third roster format a seal lists no losses, so only the owner sees that its hole has grown.
