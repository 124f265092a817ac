# A planned restart of the node dropped a feed's batches

**How it showed.** An independent test of the Python client and the Dask plugin found it. SIGTERM lost all that was not confirmed, and SIGKILL nothing.

**Cause.** A stopping node's error was taken for a refusal.

**Fix.** A batch gets a second try, once the node takes batches again.

**Tests.** `test_a_planned_restart_of_the_node_loses_no_batch` in `clients/python/tests/test_feed.py`.
