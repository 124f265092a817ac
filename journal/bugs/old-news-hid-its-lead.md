# News that was kept back for over ten minutes hid its lead

**How it showed.** The developer of [the search for owed news](late-date-hid-its-lead.md) listed it as that search's limit. Staged with a delay of 700 s, the answer was complete, named the liar and had no lead.

**Cause.** The search went back 5 s, then ten minutes, and then gave up in silence.

**Fix.** If the rules did not give what the receiver had in those ten minutes either, a third search covers the lookback. What it cannot read is a gap, and the lead of a shorter search is kept.

**Test.** `news_that_is_kept_back_for_over_ten_minutes_does_not_hide_the_lead` in `crates/check/tests/lies/held_back.rs`, with up to a day.

**Cost.** Behind a false step that replaces another false value, or one that has been out of date for ten minutes, the senders' logs are read for those keys over the whole lookback. On long logs that can reach a limit and
make the answer partial. This was not measured. If the rules never gave the receiver's value, the lead is the last news that changed their result, which can now be days old.

**What failed.** At first the third search ran behind every false step that replaced a false value, which is most of a liar's steps. An independent tester showed that an old loss at a bystander then made `why` partial for good,
and on long logs each such question would have read a week of them. Release 0.3.0 ran it only if no news of the last ten minutes changed the result. So recent news hid older news.

**Second fix.** The third search always runs, and all searches of a question share one budget, shallow ones first. It pays for each lookup by the length of the log before it asks, so a week of a busy log costs nothing but a `LIMIT` line.
An old loss gives that line too, if a shorter search has a lead. Tests: `old_news_behind_recent_news_is_a_lead` and `an_old_loss_at_a_sender_is_a_limit_of_the_search_and_no_gap`.

**A wrong guess.** We expected the budget to cure seed 2370001452, which took a quarter of an hour. It still ran for over 6 minutes. Each lead there ends at another false step, so a question
needs hundreds of tries at the verdict, and each try spent the whole budget again. Behind more than eight false steps, the searches now wait until all else has been read. That seed then took 2 minutes of one core, for 104 answers and their offline checks.
