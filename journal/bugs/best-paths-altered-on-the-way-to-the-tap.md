# What the daemon told the tap passed for what it had selected

**Found by** an independent test of the tap.

| how it showed | cause | fix | test |
|---|---|---|---|
| A path with 1,100 communities was missing from `route` (`client_long_route_never_reaches_the_tap`). | The tap did not offer extended messages. | It does. If the daemon does not, a heard path with over 3,000 bytes of attributes makes a missing route a gap. | `a_long_route_is_a_gap_unless_the_taps_session_has_extended_messages` |
| Every route had the MED 4294967294 (`client_max_med_is_shown_as_selected`). | FRR's `bgp max-med` also applies to the tap. | `route` is blind while a best path has the configured value. The setting alone would not do, since `on-startup` stays in the configuration for good. | `best_paths_are_blind_while_one_has_the_med_of_max_med` |
| On link-local sessions the next hop was false, and a failover was not logged (`client_unnumbered_failover_is_not_logged`). | A daemon gives its own address for a link-local one. | With such a peer, a family is blind while a best path from another AS has an address of this machine. `heard` takes the second of two next hops if the first is `::`. | `best_paths_are_blind_while_one_has_the_routers_address_for_a_link_local_next_hop` |

All three use rows of `blind` that the rules of 0.6.0 already doubt by. New kinds of sighting come last in their enums, so an older spool reads as before.

**Cost.** The tap keeps each best path's MED, unless that is 0. BIRD on unnumbered links gets gaps in place of false next hops.

**Left open.** The configuration is read every 0.75 s, so a new `bgp max-med` can go unmarked for that long. A link-local next hop of a path with no AS in it is not noticed.
