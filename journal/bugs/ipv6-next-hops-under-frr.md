# FRR gave its own address as the next hop

**Found by** an independent test of the fixes to the feeds.

**How it showed.** With IPv4 routes over IPv6 sessions, `route` had the router's own address, and a failover was no change.

**Cause.** FRR agrees to RFC 8950 only on an IPv6 session. The tap offered it, and never looked at the reply.

**Fix.** IPv4 routes are blind from the first such route until the tap's session has the capability, also across restarts of the tap. The tap can now bind an IPv6 address that has only a local route,
which FRR takes as a neighbor. On FRR 8.4 that gives the true next hop and the failover. A missing family now blinds only itself.

**Tests.** `ipv4_best_paths_are_blind_until_the_taps_session_takes_their_ipv6_next_hops`, `a_family_that_the_taps_session_lacks_leaves_the_other_whole`.
