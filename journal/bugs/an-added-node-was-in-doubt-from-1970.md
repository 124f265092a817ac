# A node that was added after the backup was in doubt from 1970

**Found by** an independent test of the operator's tools.

**How it showed.** `admin_added_node_spoils_all_history`: after a restore of every disk, each answer that read the whole fleet was partial for good, also about times before that node existed.

**Cause.** A doubt begins at its log's head, which is time 0 if no disk has the log.

**Fix.** A node confirms nothing until a roster with it is sealed. So its doubts begin no sooner than the horizon of the last true seal without it, less the grace. If there may be other histories, they begin no later than those can have.
A later recovery keeps that start, and a late disk can still fill such a doubt.

**Test.** `a_node_that_was_added_after_the_backup_is_not_in_doubt_before_it`.

**Cost.** None is known.
