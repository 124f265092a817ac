# Old blocks were given up in silence

**How it showed.** An independent tester of the refill fix emptied a node's three witnesses, and then the node before they had refilled. All four gave the old blocks up.
`status` had neither `COPIES` nor `LOST`, and `inquest_missing_copies` was 0.

**Cause.** A copy with a gap that is given up counts as complete, so that nothing waits for ever. Nothing told such a gap from an expired or an admitted one.

**Fix.** An owner whose log lacks unexpired blocks that nobody has, with no loss admitted after them, reports no whole copies. `accept-loss` then signs their span, which puts
the node under `LOST` and makes a permanent gap. The node does not sign it by itself: an admission cannot be taken back, and an old disk may still have the blocks.

**Tests.** `an_owner_tells_of_sealed_blocks_that_nobody_has` and `old_blocks_that_nobody_has_are_reported_until_an_operator_accepts_their_loss`.

**Open.** The asker's own gap for the unserved blocks still has `retry` true. Keepers of a log whose owner does not record still call such a copy whole, as `retire` needs.
