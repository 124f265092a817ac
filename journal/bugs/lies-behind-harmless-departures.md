# A lie behind harmless departures

**How it showed.** A liar logged an input 1,500 times over, and then a false step in the same block. Its correct witnesses proved nothing,
and `audit` said `CLEAN`.

**Cause.** A repeated input departs from the replay but is no lie, and each used up some of the block's 4,096 claims. `audit` never looked at the
count of departures that were left unexplained.

**Fix.** Each departure has its own budget. After 65,536 claims in a block, a departure still gets its three likeliest. `audit` is `PARTIAL` if any stays
unexplained. Four more of the kind went with it:

- A step of over 4,096 events in another order ended the block's replay. That now happens only to a proven liar.
- Within such a step, events that were only moved used up the claims. Those whose tuple or support differs now come first.
- An admitted loss counted as a proven lie, so its node had 64 claims a block from then on.
- A claim whose pages were damaged, or whose evidence could not be made, counted as false or as proven. The block is now unread, and is replayed after the repair.

**Tests.** `proto/src/recorder/tests/padding.rs`, and `an_audit_is_partial_over_steps_…` in `inquest/tests/lies.rs`.

**Cost.** A liar that is not yet proven can make a witness test three claims for each record of its log.
