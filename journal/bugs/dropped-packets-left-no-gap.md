# Dropped packets left no gap

**How it showed.** An independent test of 0.4.0 found it. A withdrawal overflowed the capture buffer, and `heard` kept the route until the next KEEPALIVE.

**Cause.** The kernel's count of drops was never read.

**Fix.** It comes with each packet. After a drop each direction is blind until an acknowledgement shows that it lost nothing.

**Tests.** `after_dropped_packets_a_session_is_blind_until_it_shows_that_it_lost_none`, `a_stall_in_which_packets_were_dropped_has_no_lease` in `crates/tap/src/tests/vouching.rs`.
