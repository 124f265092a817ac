# A window within flapping named a change that had been undone

**Found by** the developer of [bursts that never end](../decisions/bursts-that-never-end.md). Staged with two origins that flap and 100 ms a hop, 4 of 48 answers named an announcement that had been withdrawn over a second before the window's end.

**Cause.** The net change has the cause of its first step. Trials drop that if its key ends as it began, or if it makes no difference with any other changes. An input that flaps meets neither test.

**Fix.** That cause is dropped if its own log shows it undone before the net change ended, unless trials need it, a choice is on a trail, or a trail is not verified.

**Test.** `a_net_change_within_flapping_names_nothing_that_was_undone_long_before`, which fails on the old code.

**Cost.** One query at a log that is read anyway.
