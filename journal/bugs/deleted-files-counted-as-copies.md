# Deleted files counted as copies

**Found by** an independent test of the operator's tools. Data folders were emptied one at a time while their nodes ran. Every `/ready` gave 200, and the next restarts lost a log.

**Cause.** Reads and writes of an open file go on working after it is deleted.

**Fix.** Every 3 s a node lists the folder of each log. If a file of blocks is gone, it exits and says so. Its next start is one on an empty disk.

**Test.** `a_node_whose_files_are_deleted_while_it_runs_exits`. The tester's script failed before the fix.

**Cost.** One listing for each log every 3 s.
