# Panics on a closed pipe, and in a task

**How it showed.** `inquest roster show | head` panicked, as did any command whose standard error was closed. A panic in a tokio task would have left a node that looked healthy and lacked that task.

**Cause.** `println!` and `eprintln!` panic when they cannot write. Tokio catches a task's panic, and its option to stop instead is unstable.

**Fix.** The commands write through `exit::print` and `exit::complain`. A panic hook stops the node that the panicking runtime thread belongs to.

**Tests.** `a_reader_that_has_gone_causes_no_panic`, `a_task_that_panics_stops_the_node`.
