# An old socket ended a new session

**How it showed.** An independent test of the feeds, on real daemons found it. After a link healed, the tap closed the new session and ignored it for good, with no gap.

**Cause.** Any data that the machine sent made a connection, even a retransmission of a closed socket.

**Fix.** Only a SYN or the kernel's list does.

**Tests.** `a_retransmission_of_a_closed_socket_ends_no_session` in `crates/tap/src/tests/sessions.rs`.
