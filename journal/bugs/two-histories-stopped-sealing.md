# Six of seven notaries sealed nothing

**How it showed.** Five of seven notaries were restored, and sealed for a moment while the other two were down. The fleet then restarted without one
of the five, and sealed nothing until that one started.

**Cause.** The two had a higher, earlier seal. They changed history only on a proposal, and the other four could not reach a round to make one.

**Fix.** Notaries ask each other for a *later* seal, not a higher one, at their start and whenever a round is stuck.

**Wrong guess.** That alone did not help. The four still went by what the two had said on the old history: their heights kept the four from being
sure that they had not voted, and hid the two's new wishes. A lower height now replaces both, and a lock from before the tip is dropped.

**Test.** `any_quorum_of_notaries_on_two_histories_goes_on_with_the_later`, in `crates/seal/tests/histories.rs`.

**Cost.** One small message more every 0.3 s from a notary that is stuck.
