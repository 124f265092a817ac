# A liar's true step was faulty until its peer was sealed

**How it showed.** An independent tester ran `tools/history` with seed 9440751 on 10 nodes, and `no_lie_is_verified` failed in 26 of 197 cases. r-3 dropped r-2's message about one prefix, and r-2 died
before it was sealed. `why` about r-3's own prefix had a faulty step. Once r-2 was back, the same step was verified. It is true, so the first answer was the wrong one.

**Cause.** Without the sender's log, batches are tested whatever their keys, and a bad one convicted the step. With that log, only the asked keys are compared.
Reading the other users of a batch found three more: a true receive in the bad batch, a step that rests on it, and that receive as the root of `effects`, which was faulty even with the sender's log.

**Fix.** A bad batch or a broken chain names the node. It makes a step faulty only where the sender's log has put that step in doubt. Otherwise the step is unverified (`Trust::beside_a_lie`).

**Tests.** `a_step_is_not_faulty_for_another_message_that_was_dropped` and the two after it, in `crates/check/tests/lies/beside.rs`.

**Cost.** A false step of that kind is unverified, and not faulty, until the sender is sealed, or for good if the sender has lost those sends. The liar is named in both cases.
