# Dask: a lost attempt was not counted, a move was, and a hanging input was not named

**Found by** two independent tests of the feeds.

**How it showed.** A task that lost its worker after 5 s and was done after 11 s "took 6.0 s". A result that moved later added the time until then. `why-not` of a waiting task did not show its input.

**Cause.** `why-late` stopped at the death. The plugin cited a task's own last change even if the task had been done. Nothing logged what a task waits for.

**Fix.** Where a step cites its own key from before the trail began, that time is a hold, and the waits go on from there. A finished task does not cite itself, and a move does not make a result the last input.
The new table `awaits` has one input of each waiting task. A row for every input would log each edge of the graph twice.

**Tests.** In `test_dask.py`: `test_why_late_counts_a_lost_attempt_but_not_the_time_that_a_result_stood`, `test_why_not_shows_the_input_for_which_a_task_waits` (a known issue before), and `OlderRules`.

**Cost.** Two or more further records for each task that waits. Under the rules of 0.4.0, the plugin's first batch for `awaits` is refused, with a warning and a gap of a second or two.
In logs of the older plugin, the time for which a lost result had stood counts as a hold.
