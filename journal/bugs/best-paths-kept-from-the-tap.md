# Best paths that the daemon keeps from the tap

**Found by** an independent test of the feeds.

**How it showed.** With `summary-only`, `no-advertise` set on import, FRR's `no bgp client-to-client reflection` or GoBGP's `allow-own-as`, a complete `get` denied a route that the daemon had selected.

**Cause.** The tap is an iBGP client. On the wire, a path that is selected and kept from clients looks just like one that import policy refused.

**Options.**
- BMP's Loc-RIB would say what is selected. FRR 8.4 and BIRD 2.0 do not have it.
- Doubt every prefix that is heard and has no route. That turns each "filtered" of `why-not` into a gap, on every router.
- Doubt it only where there is a reason. This was chosen.

**Fix.** There are three reasons. An aggregate in the configuration puts the prefixes within it in doubt. One of the other settings, or a prefix that is sent to a peer and
not to the tap for 5 s, puts in doubt what is heard or sent without a route. The last also catches a filter on the tap's session, and a forgotten `route-reflector-client`.
A withdrawal that reaches peers late does not count, since the tap had that route. `get` of an address now heeds the doubts of the longer prefixes too.

**What the first fix broke,** as an independent test found. A stale row of a blind session counted as sent. AS 65282 was read as NO_ADVERTISE.
And the rules of 0.4.0 doubted the aggregate itself, so its two halves are logged in its place.

**Still open.** A path that is heard with NO_ADVERTISE while the tap is down. To doubt it, every absent route would be a gap after each restart of the tap, and beside GoBGP for good.

**Tests.** `a_best_path_that_the_daemon_keeps_from_the_tap_is_a_gap` in the tap, which was an expected failure, and on real daemons; `observed::doubts`.

**Cost.** On a router with such a setting, `why-not` of a filtered prefix is partial.
