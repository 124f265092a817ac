# A read error could hide an admitted loss

**How it showed.** An independent tester of the core found it by reading, and did not stage it.

**Cause.** A notary left out of its reply any piece that it could not read. An asker takes an empty reply for an offer that has lapsed with a key, and goes on without a gap.

**Fix.** If a loss cannot be read, the request is refused. The asker then counts that notary as silent, and asks another.

**Test.** `a_loss_that_cannot_be_read_is_not_left_out_of_a_reply` in `node/src/faults.rs`. The tests of silent notaries cover the asker's side.

**Cost.** While such a read fails, that notary serves no evidence about that node.
