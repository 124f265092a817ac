# A failed Dask input was not named

**How it showed.** An independent test of the Python client and the Dask plugin found it. A task that was submitted after its input had failed was its own root cause.

**Cause.** Inputs were cited only on leaving `waiting`.

**Fix.** A task that fails cites a failed input.

**Tests.** `test_a_failed_input_is_the_cause_and_keys_that_look_alike_stay_apart` in `clients/python/tests/test_dask.py`.
