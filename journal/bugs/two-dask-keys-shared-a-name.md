# Two Dask keys shared a name

**How it showed.** An independent test of the Python client and the Dask plugin found it. Forgetting `("part", 0)` removed `"part/0"`.

**Cause.** Both are written alike.

**Fix.** The later one gets a digest.

**Tests.** `test_a_failed_input_is_the_cause_and_keys_that_look_alike_stay_apart` in `clients/python/tests/test_dask.py`.
