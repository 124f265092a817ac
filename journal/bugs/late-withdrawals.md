# A withdrawal that was sealed late

**How it showed.** A complete answer about a reset gained a root cause, or went from exit 0 to 3, when the silent peer came back.

**Cause.** The search behind a reset read the peer's log as far as it was sealed, and took the rest to be empty.

**Fix.** If the peer has not sealed up to the reset, and no withdrawal is in what it has sealed, that is a gap. A withdrawal that is found is
always a cause, so the leads for late ones are gone. Nothing is sought behind a reset by the roster, since that log may never go on.

**Test.** `a_withdrawal_that_is_yet_to_be_sealed_makes_the_answer_partial`, in `crates/check/tests/lies/complete.rs`.

**Cost.** While a node is down, answers about what its reset took away are partial. They still name the reset.
