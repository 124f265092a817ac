# A gateway's saved answers failed `check` after a rotation

**How it showed.** In a recorded run, 19 of 519 answers that an honest gateway had saved exited 1 with `its summary was changed`. All came after a rotation, and listed a known liar.

**Cause.** The gateway checked each lie once, and kept its words. One cited a correct node's commitment. After that node's rotation, `check` added "under a key that has since been replaced".
And the comparison took the sentences under `known_liars` for facts, so any other wording there, even another release's, was called tampering.

**Fix.** A verifier checks a lie again if it was checked under another roster version, and the lie remembers that result. The comparison treats `known_liars` as it does `faults`.
Emptying the gateway's cache would have left answers without their lost spans until the notaries were asked again.

**Test.** `a_lie_that_was_checked_before_a_rotation_is_saved_as_a_check_finds_it` in `check/tests/lies/rosters.rs`.

**Cost.** One check of each lie that is in use, after each roster change, and a second copy of it. Files that were saved with the old words now exit 3, and not 1.
