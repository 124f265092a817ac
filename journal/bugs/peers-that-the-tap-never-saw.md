# A peer or family that the tap had not seen counted as absent

**Found by** independent tests of the tap.

| how it showed | cause | fix | test |
|---|---|---|---|
| A speaker on the router's own machine was missing from `heard` (`client_local_peer_is_unseen`). | Every connection with two local ends was taken for the tap's own. | One that ends at `router` is followed. Any other is blind, since nothing says which end is the daemon's. | `a_peer_on_this_machine_is_followed_or_blind` |
| So was a peer that listens on another port. | The tap captures one port. | A peer for which the configuration names another is blind unless the tap has its session. | `a_peer_on_another_port_is_blind_until_the_tap_has_its_session` |
| A second peer with the same address was logged as a close of the first. | It was taken for a successor. | The address is blind until the kernel's next list shows whether the first has gone. | `a_second_connection_ends_a_session_only_if_the_first_has_gone` |
| A refresh of IPv4 ended the blindness to IPv6 (`client_refresh_of_ipv4_vouches_for_ipv6`). | Only families that had shown on the wire were awaited. | So is each that the configuration enables for the peer, if the daemon has had a best path of it. | `a_refresh_of_one_family_ends_no_blindness_if_the_session_may_carry_the_other` |
| A prefix behind a session that never came up was "never originated" (`field_session_never_up_is_never_originated`). | `neighbor` was given only for an established session, and a session that had never been up was no obstacle. | It is given at the daemon's first SYN. If nothing else is in the way, the lacking session at a node that has the prefix is the cause, as `unreachable`. | `a_neighbor_is_named_although_its_session_never_comes_up`, `a_prefix_behind_a_session_that_never_came_up_is_unreachable` |

The rules gain the doubt `unseen_session`. Under older rules, `heard` and `sent` have the gap and `session` has none.
`two_sessions_with_one_address_are_blind_…` expected the second connection to take the session over. It now checks that the blindness lasts, and that the second is found once the first goes.

**Cost.** A successor whose forerunner closed with no packet is logged up to 250 ms late, under a gap. A session older than the tap stays blind until it restarts if the peer lacks a family that is enabled for it.

**Left open.** Without `show_config`, or for what BIRD takes from a template, ports and families are still unknown. A session on which the daemon has never sent a SYN or SYN-ACK has no `neighbor`.
