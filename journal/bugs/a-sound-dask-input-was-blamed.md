# A Dask input that had succeeded was blamed, and a second failure was not

**Found by** an independent test with public incidents.

| how it showed | cause | fix |
|---|---|---|
| `why` of a task that raised named only the submission of its input (`field_dask_why_erred_blames_sound_input`). | `why` followed citations to their end. | If a rule says that a state needs no cause, `why` ends where `why-not` does: at what went wrong. |
| The same for a task that was cancelled (`field_dask_cancel_blames_sound_input`). | That, and the plugin cited the last input whenever a task left `waiting`. | A release cites only an input that ended with it. |
| Of two inputs that raised, `why-not` named one (`field_dask_second_failed_input_is_unnamed`). | No table had the second. | The table `failed_input` has each, and `why-not` follows it upstream. |

**Tests.** `an_input_that_succeeded_is_no_cause_of_a_failure` and `each_input_that_has_failed_is_named_however_far_up`, and two in `clients/python/tests/test_dask.py`.

**Cost.** A row for each edge between two tasks that have erred. The third fix needs the new `dask.rules`.
