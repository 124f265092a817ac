# `replace` dropped its own rows

**How it showed.** An independent test of the Python client and the Dask plugin found it. Rows with unsorted communities were put, and then dropped in silence.

**Cause.** It compared the application's spelling with the node's.

**Fix.** Rows that the node spells in another way are given again after the drops.

**Tests.** `test_a_whole_table_replaces_the_nodes_and_any_text_is_quoted` in `clients/python/tests/test_feed.py`.

**Cost.** Each `replace` logs such a row as found anew.
