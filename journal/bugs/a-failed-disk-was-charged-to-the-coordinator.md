# `why-late` charged a worker's failed disk to the coordinator

**Found by** an independent test as an engineer on call.

**How it showed.** A job was done, and its worker's disk failed for 11 s. The coordinator retried after 0.2 s, and was charged 8.2 s (`oncall_failed_disk_is_charged_to_coordinator`).

**Cause.** If the result had stood before, `wait_for_choice` skipped all earlier attempts, and not only those from before it was lost.

**Fix.** The attempts since the loss are charged as any others are, and the trail goes on from what ended the last one that worked. With more attempts than are listed, the time for which the result stood no longer counts either.

**Test.** `the_attempts_since_a_result_was_lost_are_their_workers_time`.
