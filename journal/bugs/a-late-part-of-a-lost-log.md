# A late keeper's part of a lost log could not be read

**Found by** reading the manual's limits. After the loss of a whole log was accepted, a keeper came back with all but its last blocks. No answer had their writes, and nothing copied them.

**Cause.** No surviving page links such a part to a sealed head. Its writes cannot be given again either, since the lost blocks may have dropped them.

**Fix.** `recover` lists a copy that ends among lost blocks in the roster, as it does a branch that it leaves. So `get` about its time reads it beside the gap, and the log's keepers copy it.
Until then the owner says so, and `status` lists the log under `COPIES`.

An answer from such a branch also said `retry` for good if one of its blocks was damaged (sequence `220 damage:8 restore-beside-late-disk:8`). Its time is in doubt already, so that gap is now permanent, once a keeper has served the branch.

**Test.** `a_part_of_a_lost_log_that_turns_up_is_reported_and_can_be_read`, written with the fix.

**Cost.** That recovery moves the roster to format 4.
