# A repeated retraction was named as the change

**How it showed.** Simulator seed 1000000245. A liar left an input out of its log, and then logged its retraction, so the log dropped the same key twice.
`why` took the second record as the root and the root cause, and showed the real one behind it.

**Cause.** A record that gives a key its old value again counted as no change, but one that drops an input which is gone counted as a change. A correct node never logs that.
The seed stopped failing when the judge learned to link the two records, but the answer was the same.

**Fix.** Such a record is no real change, so `why` explains the first retraction. It accuses nobody, since it falsifies nothing.

**Test.** `a_repeated_retraction_is_not_the_change`. With the fix, this seed and 91002706 also hold under the judge as it was before it linked the two records.
The judge keeps that link only for a question about the repeat itself, or about a window that begins after the first retraction.

**`why-not`** named the repeat too, since it took a key's last record for its withdrawal. It now goes back to the retraction that took the value away, at the cost of one lookup for each
retraction that it finds. Tests: `a_retraction_that_is_logged_twice_is_explained_by_the_first` and `a_repeated_retraction_does_not_stand_in_for_the_real_one`.
