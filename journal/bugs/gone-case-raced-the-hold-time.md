# The case `code_gone_misses_late_task` failed on saturated cores

Beside 60 busy loops on four cores, it ended in 16 of 16 runs with "not set up: the worker did not keep back the late task's withdrawal". It never showed its bug.

The case was wrong. Its liar keeps back the only two withdrawals that it owes the coordinator. In its own state nothing stands on that link any more, so it sends no heartbeats, and after the hold time of
6 s the coordinator resets the link and drops both jobs. `why` says so, complete and verified. The case's three questions had to fit into those 6 s. On idle cores, a sleep of 8 s fails it the same way.

The replacement adds a third job on that worker, which keeps a message standing, and is otherwise the same. It held in 6 of 6 runs under that load, and 0.2.0 still fails it with the bug.
The product is unchanged. `every_task_of_a_large_job_is_followed` is the same test without a clock.
