# Unconfirmed writes that came back

**How it showed.** In a test, a witness hid a block at its owner's start and showed it later. The owner gave its writes again, although
none had been confirmed.

**Cause.** [Taking writes back](../decisions/taking-writes-back.md) took any abandoned block unless a file on the owner's disk said that it was unconfirmed.

**Fix.** A block can hold a confirmed write and be abandoned only if seals were lost. So only blocks from the time of a proven rollback
are taken, and the file and the witnesses' `Unbroken` message are gone. The rest is still needed for one case: the fleet is restored,
and the only newer copy is with a late spare that the restored seal does not name.

**Tests.** `writes_that_were_never_confirmed_do_not_come_back`, and `restore_all_but_a_spare` in `crates/lab/src/sim/losses.rs`.

**What is left.** A spare's blocks under a key that has since been replaced are not taken. The span is a gap.
