# The new command got no complete answer from nodes of 0.2.0

**How it showed.** An independent tester of [a fix](too-few-lists-of-losses.md) upgraded only the command, as the manual says to do first. Every question exited 3: too few notaries had said whether a node has lost writes.

**Cause.** That fix counts a notary's list only with its proofs of rollbacks, and meant to excuse 0.2.0, which cannot read that request. It looked for the refusal among the replies, but the client gives it as an error. No release had this bug.

**Fix.** It looks for that error.

**Test.** `the_lists_of_notaries_that_run_the_last_release_count`. No test in CI runs a binary of 0.2.0, which is why none caught it. `tools/history run --upgrade-from` does, by hand.

**Cost.** None.
