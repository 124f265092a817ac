# A reset that does not fit

**How it showed.** A peer died, its reset set off a join that a negated message had kept idle, and the node restarted for ever without taking an input.

**Cause.** No step had paid for that work. The same goes for a join on a standing message that is built up a row at a time, and for retracting a large state.

**Fix.** The memory to retract the state now counts as part of it. For joins, the engine bounds each plan that a reset can run by the sizes of its tables. When a large bound
has doubled, it tries each peer's reset inside the open step and takes it back, and refuses the step unless they fit with room to spare. Bounds are by size, so particular
values can still slip past, and 0.2.0 checked nothing. A node whose reset does not fit therefore halts in place: log time stays before the expiry, and it takes drops
and new rules until the reset fits. It closes no block meanwhile, since each uses up a millisecond of what is left before the expiry.

**Tests.** `proto/src/recorder/tests/runaway.rs`. Three tests there asserted that the node stops. They now assert that it goes on, or halts and is freed.

**Cost.** A trial takes as long as the resets would. The shipped rules need one only at a hub with hundreds of links, or with tens of thousands of tasks.

**Last resort.** If no drop can help, or a restart finds no millisecond left, `accept-loss` starts the node again from its inputs. That is tested in `proto/tests/twins.rs`, for the first case.
