# A dead worker that waits for a retired one

**Found by** an independent oracle of causes, with failures (its seed 9703).

**How it showed.** A task's parent was placed on a retired node. The task's worker was killed, and the parent was then placed elsewhere. `why-not` named only the retired node, although the task lacked nothing but its worker.

**Cause.** The dead worker never heard of the new placement, so its log still waits for the old one. Resets on the way to a worker were sought only if some choice was awaited.

**Fix.** They are also sought where a way ends at an excluded node, outside loops.

**Test.** `a_dead_worker_is_a_cause_if_it_still_waits_for_a_retired_one`.

**Cost.** One more query for each link of such an answer.
