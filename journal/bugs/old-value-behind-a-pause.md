# A pause stopped the rerun of `why`

**How it showed.** A model reviewer of the reruns saw 3 of 430 generated stories end with the `LIMIT` line about a change of rules, although a node had only been paused. With pauses that outlast a burst's quiet time,
and links that were reset, 7 of 120 did so. An origin that was withdrawn meanwhile, and without whose withdrawal the route would have stood, was then not shown.

**Cause.** A rerun was used only if undoing all changes of its period gave the burst's old value. A pause splits the effect of some changes in two bursts. The period of the second reaches back to the changes,
so it starts before the first. The old value then came of the changes that got through, or of the paused node's stale offer.

**Fix.** A rerun is also used if undoing all changes gives the value that the key had at the start of the period (`verdict/differences/trial.rs`). If none of its runs gives the old value, it drops no cause as a bystander:
a late message can end a passing value, and make no other difference.

**Tests.** `a_rerun_goes_on_if_the_old_value_rested_on_a_paused_node` in `crates/check/tests/lies/reruns.rs`, and `a_pause_does_not_stop_the_rerun` in `causes.rs`, which passed on 1,200 stories.

**Cost.** None that was measured. Such a question is now rerun once, in place of three attempts.

**Wrong guess.** The first stories paused a node for longer than the hold time with no reset, and ended a block with sends pending. Both are offences, and the answers rightly named them.
