# A test's node found its port taken

**How it showed.** `deploy::clocks::a_fast_clock_hides_no_write_and_delays_no_peer` failed once in CI: `cannot serve metrics on 127.91.241.2:40385: Address already in use`.

**Cause.** The harness found a free port by binding port 0 and closing the socket. Tests are threads of one process. A child that another thread was just starting
inherited that socket, and held it until its `exec`. A small program that does the same found the port in use in 8 of 1,059 tries beside eight threads that start
processes, and in none of 1,155 without them. The first guess, that an outgoing connection had taken the port, was wrong: those leave from 127.0.0.1.

**Fix.** A site claims a loopback address by holding one port on it, and counts its ports up from there, below the ephemeral range. Nothing is tried and released.
`inquest demo` picked the port of its web page in the same way, and now lets the gateway pick it.

**Test.** Every test in `deploy`. No test stages the race itself.

**Others of the kind.** File locks are inherited in the same way. A test that had read a data folder could leave it locked for the node that it started next, so a folder
is now unlocked before it is closed (`store/tests/lock.rs` fails without that). `lab start` tried a node's pid file only once, and said "already running" if another
command was just looking at it. It now tries for as long as it waits for a dying node.
