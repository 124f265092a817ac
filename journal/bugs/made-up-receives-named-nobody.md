# Two made-up receives in a row named nobody

**How it showed.** An independent tester of answers saw one exit 3, and not 4, beside a `false-obstacle` liar whose key had been rotated. Its reason was "it had acknowledged more than its log shows".

**Cause.** Between two receives from one peer, a link counts as part way through its last batch. That liar logs a withdrawal and takes it back, and if nothing is logged in between, the cursor falls
behind its acknowledgement of that batch. The acknowledgement was true when it was signed, and the batch is sound, so neither claim held. A question about the denied key found the forged receive, and one about another key did not.
A liar that logs two old batches again had the same effect, since only the last link of the chain was tested.

**Fix.** `prove_setback` tests the next receive for a batch, and then the batches of the session. The liar is named. The step may be true, so it stays unverified.

**Tests.** `a_liar_that_denies_one_belief_and_takes_that_back_is_named_under_another` and `a_liar_that_logs_acknowledged_batches_again_is_named` in `crates/check/tests/lies/beside.rs`. Both gave that reason and no name before.

**Wrong guess.** The rotation: the tests need none. The tester's logs were not at hand, so the match with that run rests on the lie and the reason alone.

**Cost.** Up to 1,024 batches more are read, only where the answer had that reason.
