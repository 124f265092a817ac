# A liar's true step is faulty until its peer is sealed (open)

**How it showed.** An independent tester ran `tools/history` with seed 9440751 on 10 nodes, and `no_lie_is_verified` failed in 26 of 197 cases. r-3 dropped r-2's message about one prefix, and r-2 died
before it was sealed. `why` about r-3's own prefix had a faulty step. Once r-2 was back, the same step was verified. It is true, so the first answer is the wrong one.

**Cause,** by reading. Without the sender's log, each batch is tested whatever its keys, and a bad one convicts the step. With that log, only the asked keys are compared.

**A fix to try.** Name the fault, and leave the step unverified while the sender's log is missing.
