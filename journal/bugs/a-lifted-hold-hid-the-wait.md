# A hold that was lifted for a moment hid the wait before it

**Found by** an independent test. A freeze of 14 s was lifted for 50 ms after 12 s, and `why-late` said "TOOK 2.1 s" with no "at least".

**Cause.** A hold began at the step's last record, since what has had its effect is not late. But that effect had never reached the asked tuple.

**Fix.** Unless the asked key, or a choice on the way, got a value meanwhile, the wait begins when the step was ready. With a choice on the way, the times in which it was allowed are its application's. Without one, a lift of under 250 ms is part of the hold. After a longer one something else was in the way, and the answer says "at least".

**The same kind elsewhere.**

| how it showed | fix |
|---|---|
| A window that opened within an earlier hold counted time from before it. | All of the waits are cut at the window. |
| On a busy node, only the last four attempts were found, with no `LIMIT` line, and the time of earlier ones went to the chooser. | The search goes back to when the choice's requirements were met. |
| A message waited for its link, and the new session was no cause. | It is one, as the end of a filter is. |
| A lease came back with its link, and the heartbeat that the message happened to carry was the cause. | If the reset took the very value, the wait begins there. |

**Tests.** `a_hold_that_was_lifted_to_no_effect_counts_from_its_start`, `many_long_attempts_on_a_busy_node_are_all_their_workers_time`, and an example of the judge of random rules, which found the last two.

**Cost.** One more query where a hold was lifted before.
