# A node that died before its greeting ended a feed or a watch

**How it showed.** An independent test of the Python client and the Dask plugin found it. Their threads died, and the application was not told.

**Cause.** The reset of the connection was no `InquestError`.

**Fix.** It is.

**Tests.** `test_a_node_that_dies_before_its_greeting_is_an_ordinary_error` in `clients/python/tests/test_feed.py`.
