# Calls that outlived their caller

**How it showed.** A `put` or `accept-loss` that waited for a starting node ran later, though its operator had been revoked or had interrupted it.
An interrupted `put` replaced a later, confirmed one.

**Cause.** Rights were checked when the call arrived, and the task that waited never looked at its caller again.

**Fix.** Before each step of a waiting call, the node checks that the caller is connected, has not cancelled, and has the same entry in the roster.
A write that still waits in the recorder's queue is taken out of it.

**Tests.** `a_waiting_write_ends_with_its_call`, `a_waiting_write_ends_with_its_operators_rights`.

**What remains.** A node that restarts with an old roster lets a revoked operator read until it hears from a peer. It cannot tell that from being the last
node that runs, which must answer.
