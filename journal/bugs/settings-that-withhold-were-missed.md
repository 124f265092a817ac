# The tap missed two settings that keep best paths from it

**Found by** independent tests of the core and of the connectors.

**How it showed.** A complete `get` lacked FRR's best path under `bgp suppress-fib-pending`, or when a route-map named `OUT` set `no-advertise` on the way in.

**Cause.** The first was not among the known settings. And every line that ended in `out` was taken for an export policy.

**Fix.** The setting is known, and only `neighbor … route-map … out` counts as an export policy.

**Test.** New cases in `only_what_can_keep_a_path_from_the_tap_counts`, which failed before. The runs on real routers were not repeated.
