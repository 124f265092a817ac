# A conviction hid the gap of an unsealed sender

**Found by** a sweep of the simulator, in seed 31000001857 with `--lie random`.

**How it showed.** A complete `history` named a liar, and a later complete answer to the same question did not.

**Cause.** The liar logged a true withdrawal under a batch with a forged date. Its sender had not sealed that send, so the receive was in doubt, and the look at its batch convicted the liar.
That ended the check of the link before it listed the sender's gap. Once the send was sealed it matched the receive, and nothing led to the batch.

**Fix.** A conviction inside an account, at a time that the sender may yet seal, lists that sender's gap, as a correct receiver's account would. The first answer is partial, and still names the liar.

**Rejected.** To check the batch of every matching receive would name the liar in both answers. It takes a signature and a page for each receive, and the lie changes nothing that the answer says. Witnesses prove it.

**Tests.** `a_lie_that_shows_only_while_a_sender_is_unsealed_leaves_that_sender_a_gap`, and the seed. Both failed before.

**Cost.** Such an answer is partial until the sender has sealed that time, or is retired.
