# A task was called running although its parent's worker was silent

A task on `r-2` waits for its parent on `r-1`. `r-1` is paused, and the coordinator has reset its link. Once `r-1` was back and had sealed that time,
`why-not` about the task or its job said `not_chosen`: the parent was just running. The answer was complete and verified.

A reset counted only on a link that the awaited message would take. `r-1` had sent nothing to `r-2` yet, so that link had no session to reset.

A node closes a block at every interval, so its own log shows that it stood still (`Standstill` in `queries/absence/severed.rs`). A way that waits for such a node
now also needs the reset with which any of its peers gave it up during that time. The peer that was asked comes first.

Tests, in `lies/reasons/jobs.rs`: `a_task_is_not_just_running_if_its_parent_is_on_a_paused_worker`. `a_cut_link_that_the_output_would_not_take_is_no_cause` guards the
other side: if the worker runs on and only its link to the coordinator is cut, the output still gets through, so that reset is a bystander.

Cost: one more lookup at each node that a running task waits for. A pause that no peer has answered with a reset is still `not_chosen`, since the logs have no record to name. [The choice has a note](pause-without-a-reset.md).
