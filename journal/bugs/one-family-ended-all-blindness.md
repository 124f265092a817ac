# A refresh of one family ended a session's blindness

**Found by** an independent test of the feeds.

**How it showed.** An IPv6 prefix was withdrawn while the tap was down. FRR then refreshed IPv4 by itself, and a complete `get` had the withdrawn row.

**Cause.** Only the families that this run had seen on the wire were owed a refresh.

**Fix.** So are those of which the node has routes.

**Test.** `a_refresh_of_one_family_ends_no_blindness_while_the_node_has_routes_of_the_other`, which failed before.
