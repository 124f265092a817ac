# A task "running" on a worker that had fallen silent

**Symptom.** A worker had a task that was ready, and was paused. The coordinator reset its link. Once the worker was back and its log could be read, `why-not done(j)` about the pause
was a complete `not_chosen`: "allowed, but the application did not do it". That outcome promises that nothing else is in the way, but no `stored` could have arrived.

**Cause.** The search knew of a reset only if the very message that it lacked had gone in it. `stored` had never been sent, so only the absent `finish` was found.

**Fix.** Where a why-not meets a choice that was not made, each message that is still to be sent also needs its link. The link counts as down if its last record is a reset, and the
sender still stands by one of the first 8 beliefs that went in it. Without that second test, a peer that merely has nothing to send, and so opens no session, would be blamed.
The outcome is then `sent_not_received`, and the cause is the reset.

**Tests.** `a_task_is_not_just_running_on_a_worker_that_fell_silent`, and `a_link_that_stays_closed_for_want_of_messages_is_no_cause`.

**Cost.** One more lookup for each pair of nodes between which such an answer lacks a message. Answers about routes read nothing more.

**Not covered.** A silent worker shows only through a reset on the way to the question. `why-not partition` of a task whose parent runs on a silent worker that has never sent
anything to the child's worker is still `not_chosen`.
