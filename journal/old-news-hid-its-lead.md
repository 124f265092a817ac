# News that was kept back for over ten minutes hid its lead

**How it showed.** The developer of [the search for owed news](late-date-hid-its-lead.md) listed it as that search's limit. Staged with a delay of 700 s, the answer was complete, named the liar and had no lead.

**Cause.** The search went back 5 s, then ten minutes, and then gave up in silence.

**Fix.** If the rules did not give what the receiver had in those ten minutes either, a third search covers the lookback. What it cannot read is a gap, and the lead of a shorter search is kept.

**Test.** `news_that_is_kept_back_for_over_ten_minutes_does_not_hide_the_lead` in `crates/check/tests/lies/held_back.rs`, with up to a day.

**Cost.** Behind a false step that replaces another false value, or one that has been out of date for ten minutes, the senders' logs are read for those keys over the whole lookback. On long logs that can reach a limit and
make the answer partial. This was not measured. If the rules never gave the receiver's value, the lead is the last news that changed their result, which can now be days old.

**What failed.** At first the third search ran behind every false step that replaced a false value, which is most of a liar's steps. An independent tester showed that an old loss at a bystander then made `why` partial for good,
and on long logs each such question would have read a week of them. It now runs only if no news of the last ten minutes changed the result: `recent_news_spares_the_search_of_the_whole_lookback`.

**What stays.** Recent news hides older news that was kept back: `known_issue_old_news_behind_recent_news_is_a_lead`.
