# `next-hop-self` on the tap's session gave false next hops

**Found by** an independent test of the connectors, as `client_next_hop_self_hides_the_next_hop`.

**Cause.** Only `next-hop-self force` and `all` counted as a rewrite. Without those words, FRR still rewrites each path from an eBGP peer.

**Fix.** Any form of it makes `route` blind. **Test.** `only_a_policy_of_the_taps_own_session_counts`. **Cost.** Such a session has a gap until the setting is removed.
