# A removed Dask plugin kept its lease

**How it showed.** An independent test of 0.4.0 found it. Complete answers lacked every later task.

**Cause.** A thread renewed the lease, and Dask does not tell a plugin that it is taken off.

**Fix.** The scheduler's own loop renews it, while the plugin is registered.

**Tests.** `test_a_complete_answer_has_the_schedulers_own_tasks` in `clients/python/tests/test_dask.py`.
