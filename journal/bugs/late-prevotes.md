# Prevotes that are shown late

**How it showed.** One lying leader collected a quorum of prevotes and showed it eight rounds later. Sealing stopped for good,
even after the liar had gone and every notary had restarted.

**Cause.** A notary kept the changes of only its last eight proposals. All then locked on a header whose changes nobody had.

**Fix.** A notary keeps the changes of every valid proposal until the height is decided. Refusing to lock without the changes
would have been bounded, but a notary that has lost its disk must take a lock on the word of the certificate alone.

**Test.** `prevotes_that_are_shown_late_do_not_stop_the_sealing_for_good`, in `crates/seal/tests/leaders.rs`.

**Cost.** Memory and disk grow by one proposal for each round that fails without a lock. Rounds go by only while a quorum wishes for them.
