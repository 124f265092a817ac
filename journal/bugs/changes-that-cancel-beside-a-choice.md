# A change that cancels out, beside a choice or a reset

**How it showed.** With one `not paused()` on a choice added to the rules of a quorum, 17 answers in 100 stories were wrong, as by naming a bystander. With one link reset during the burst of an election,
4 in 60 were.

**Cause.** A key that rested on a choice, or on a link that had reset, was not rerun at all.

**Fix.** A choice is taken from the log like an input, and a reset that left a link without a session is a change that can be undone. A reset that was mended cancels out. An application may have
chosen because of any earlier change, so no cause from before a new choice is dropped as a bystander.

**Tests.** `a_key_that_rests_on_a_choice_keeps_its_causes` and `a_link_that_resets_during_a_burst_changes_no_cause` in `crates/check/tests/lies/causes.rs`.

**What failed.** A task finished, and a second later was evicted and finished again. `why` of the job, which had stayed done, named the second finish as a root cause (`lab simulate --case worker:34`).
A choice after the burst's end is now only a vertex. The way to such a cause showed some of the steps between and left out others. It now has all or none. `every_promise_holds_under_each_single_edit` shows it.

**Cost.** Questions about such keys now read the logs upstream, as others do.
