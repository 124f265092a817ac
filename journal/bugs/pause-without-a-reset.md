# A task on a paused worker looked as if it was running, if no peer had logged a reset

A pause that is shorter than the hold time leaves no reset, so `why-not` gave `not_chosen` and nothing more. That outcome is true: the choice was allowed, and no message was lacking.
But the worker's own log shows that it stood still, and the answer had read that. The absent choice now has the note "r-1 was paused or down" (`note_standstills`).

Test: `a_choice_at_a_node_that_stood_still_says_so_without_a_reset` in `lies/reasons/jobs.rs`. It costs no lookup. A stall of up to two block intervals cannot be told from a late block.
