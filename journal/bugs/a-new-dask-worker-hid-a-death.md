# A new Dask worker, or the queue, hid a death

**How it showed.** An independent test of the Python client and the Dask plugin found it. `why-late` blamed the arrival of the nanny's next worker, or named no death.

**Cause.** A task that started cited only its worker.

**Fix.** It cites the death that the worker made up for if it was waiting then, or the task that freed its place.

**Tests.** `test_a_queued_task_waits_for_the_one_before_it_and_that_for_a_replaced_worker` in `clients/python/tests/test_dask.py`.
