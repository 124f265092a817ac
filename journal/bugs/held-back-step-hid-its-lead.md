# A false step that was held back hid its lead

**How it showed.** `lab bench incident --nodes 140 --rate 1000 --window-s 10 --qps 4 --seconds 250 --seed 741395822` judged 6 of 1,000 answers wrong:
"correct logs lead from r-30 to the cause, and it is not shown as a lead". Two other seeds had none. The liar `r-126` dated a false offer 2.3 s
before its peer got it. The answer's only lead, if it had one, was a link change from after that date.

**Cause.** The search for leads read the last burst of news before the false step arrived, or before the liar closed its block. Any later news on
the same key took the place of what the liar had heard by the date of its step. So did 5 s of silence.

**Fix.** The search goes back from there, a second at a time, until it reaches the date of the false step. That date is the liar's word, so it only adds leads.

**Test.** `later_news_and_silence_do_not_hide_the_lead` in `held_back.rs`. Without the fix its only lead is the later news.

**Cost.** One more look at the liar's senders for each second that it held the step back while news came.

**What failed.** The proofs of the six answers were not kept, so the cause was found by reading three of their screens. The same seed on a busy machine gave only timeouts.
The first test passed without the fix, since the liar had not logged a link to the second sender.
