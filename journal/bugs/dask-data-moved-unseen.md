# Dask's data moved unseen

**How it showed.** An independent test of 0.4.0 found it. Scattered keys were missing, and results stayed on a retired worker.

**Cause.** Neither is a transition, and no hook reports them.

**Fix.** The plugin wraps the three methods of the scheduler that make such changes, and follows the log of stealing. Comparing all tasks at each renewal would have held up a large scheduler.

**Tests.** `test_a_complete_answer_has_the_schedulers_own_tasks` in `clients/python/tests/test_dask.py`.
