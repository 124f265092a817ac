# A long-lived stale route was denied

**How it showed.** An independent test of the feeds, on real daemons found it. BIRD kept its best path after a peer's crash, and complete answers said that it had gone.

**Cause.** By RFC 9494 a daemon withdraws such routes from a peer without that capability.

**Fix.** The tap's OPEN has it.

**Tests.** `the_tap_asks_for_ipv6_next_hops_and_stale_routes` in `crates/tap/src/monitor.rs`.
