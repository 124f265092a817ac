# A router's own route blinded its tap

**Found by** an independent test of the feeds, which reran an older case.

**How it showed.** A router originated an IPv4 prefix over two links with IPv6 next hops. All its IPv4 best paths became gaps.

**Cause.** Its peer sent the route back on the second link. The tap took that for a route which its session could not carry, although the daemon refuses a path with its own AS.

**Fix.** Such a route counts only once a best path has had that AS.

**Test.** `a_route_that_has_come_back_needs_ipv6_next_hops_only_if_the_daemon_selects_loops`.
