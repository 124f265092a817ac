# A send was verified although only a lead linked it to the question

**How it showed.** A sweep of the simulator found it in two seeds, each with a liar that the answer named. In 2330002899, `why-not` showed a reset as a lead, and verified the undelivered withdrawal behind it.
In 2330001388, the trail of a burst ended at a lead, and `why` verified a send that had not been taken. Such a send has no records on its way to the burst, so it counts only if the whole trail is verified.

**Cause.** Leads are marked last, after the check that every verified vertex is connected. A verified input or reset that is no root cause can become a lead then, and what hung from it stayed verified.

**Fix.** Before leads are marked, those two kinds of link are cut, and connection is checked again.

**Tests.** `nothing_is_verified_behind_a_reset_that_is_only_a_lead`, `an_untaken_send_is_not_verified_if_the_trail_of_the_burst_ends_at_a_lead`, and both seeds.

**Cost.** Beside a fault or a gap, such a send is unverified unless something else links it. An answer with no leads is unchanged.

**Not taken.** Leaving the input or reset verified would have dropped a lead from the answer.

**Not checked.** An unused fallback also leaves no records on its way. Its link is not cut when the trail ends at a lead, and no seed has shown that case.
