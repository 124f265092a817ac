# An accepted loss gave all inputs again in one block, whatever their size

**Found by** an independent test of the operator's tools.

**How it showed.** With 1.2 million inputs of 220 bytes, 300,000 were missing for half a minute after `accept-loss`, in complete answers.
With 400,000 small inputs and a `--why` of 1,000 characters, the node wrote a block that no witness could take, and never recorded again.

**Cause.** Every input was logged in the block of the loss, each with the reason. One that did not fit passed for a choice that the rules refuse. Those are listed in the same block, with no bound.

**Fix.** That block is filled only halfway. The rest follow once the node records, unless a client has written their keys. Until then the time is a gap and the node is not ready, as for [late writes](late-writes-came-back-in-parts.md).
Copies of the reason stop at a 32nd of a block. A node that has its whole state and only lacks the end of its log keeps that state if it does not fit.

**Test.** `inputs_that_have_no_room_in_the_block_of_an_accepted_loss_follow_it_within_its_gap`.

**Cost.** In a large state, only the first inputs show the operator's reason: 7,000 if it has 1,000 characters. The rest wait in memory.
After a crash in those seconds they come back with the lost log, which needs its root page or a whole copy. Otherwise the node says what it waits for.
