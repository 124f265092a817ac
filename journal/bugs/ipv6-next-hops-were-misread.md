# IPv6 next hops of IPv4 routes were misread

**How it showed.** An independent test of 0.4.0 found it. `route` had the daemon's own address, and a failover was not logged.

**Cause.** The tap's OPEN did not offer RFC 8950.

**Fix.** It does, and the manual's BIRD session has `extended next hop`. A second independent test showed that FRR does not agree to it on an IPv4 session, so there the bug is open.

**Tests.** `the_tap_asks_for_ipv6_next_hops_and_stale_routes` in `crates/tap/src/monitor.rs`.
