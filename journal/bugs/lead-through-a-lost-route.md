# Only a lost route linked a lead to a job

**How it showed.** A developer's random run of the simulator found it in seed 3284420589. `why-not done(j)` at a liar named that liar, and gave two resets at correct nodes as leads.
The judge found no trail about the job from the reset `r-2@304` to the fault.

**Cause.** The judge was wrong. The worker `r-4` stood still, `r-2` and `r-3` had given it up, and the job needed messages from it. An answer shows such a reset by a belief that it took away, here a route,
and the judge followed only obstacles about the job. Without a liar, `the_reset_that_shows_a_pause_does_not_depend_on_who_can_be_read` demands just such a reset as the root cause.

**Fix.** The judge also follows a belief of another topic, but only if a reset dropped it, the absence above it waits for its sender, and the true log has no batch from that sender up to the end of the window. Answers are unchanged.

**Test.** `a_cut_link_that_a_job_needs_is_a_lead_although_it_took_only_routes` in `crates/lab/src/sim/seeds.rs`, which was a known issue.

**What failed.** Showing the reset by one of the job's own messages mended `r-2@304`. The judge then objected to `r-3@270`, which had taken only routes, and is on the very link that the job's `data` needed. That change was undone.

**Review.** An independent tester agreed that the old check was wrong, and found the new one too wide in two ways. It now takes only the reset itself as such a lead, and only at the other end of that very link.
