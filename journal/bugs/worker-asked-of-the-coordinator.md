# A worker's tuple with no node was answered about the coordinator

**How it showed.** An independent tester of the clients found it. `evict(sky, b)` stood at r-3, and the page said "Absent at r-0: never originated". The link "Where
else did it change?" also failed for a tuple with values.

**Cause.** Any table whose first text is a job's name was given the job's node.

**Fix.** Only a table that rules join with `job` at one node is. The first attempt joined them all, through the rules for a coordinator that is its own worker, so
rules that put `me` in a column are left out. `changes` with values now suggests the key, which the page offers as a link.

**Tests.** `a_workers_tables_are_not_held_with_the_job`, `pasted_words_are_understood_and_a_typo_is_never_just_none`, and a test of the page.

**Cost.** The node must be given for a worker's table, even where it is the coordinator.
