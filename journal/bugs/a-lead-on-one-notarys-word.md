# A few notaries could move a question

**How it showed.** In a reading of the poll for leads, and then in tests. One lying notary among others that ran 0.2.0 moved `--at -5m` by any amount, and had plain times refused.
So could two liars of seven, if the correct notaries but one were a second slower.

**Cause.** A refusal by 0.2.0 ended the poll but was not counted as a reply, so the liar was "most of those who replied". One calm reply cut the wait to a second. And a relative time followed a lead that was only a doubt.

**Fix.** A refusal counts as a reply without a lead. The poll waits its full 6 s while a lead is in doubt. Such a lead moves no relative time, which is then read both ways.

**Tests.** `notaries_of_an_earlier_release_outvote_a_liar`, `slow_notaries_outvote_quick_liars`, `a_lead_that_few_notaries_tell_of_moves_no_relative_time`.

**Cost.** After fast clocks, with half of the notaries down, a relative time may need ` real`.
