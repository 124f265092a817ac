# An earlier doubt hid the loss of a whole log

**Found by** [sequences with an archive](../runs/sequences-with-an-archive.md), seed 10837.

**How it showed.** A recovery put the end of a log in doubt. Then every copy of that log was lost, with too many notaries, and `recover` ran again.
Its new doubt began where the old one did. So answers about earlier times lacked confirmed writes, and were complete.

**Cause.** No doubt begins before its node has joined. For an empty log, the plan took the start of any earlier doubt for that time. That is right only if the log was empty then too.

**Fix.** It goes only by an era whose cut shows that the log was empty.

**Test.** `an_earlier_doubt_about_its_end_hides_no_loss_of_a_whole_log`.

**Cost.** Eras from before format 5 have no cuts. After one, a second recovery may put an added node in doubt from the cluster's start.
