# The tap misread four kinds of message

**Found by** independent tests of the tap, and a reading of it against the RFCs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A route that a refresh left out stayed in `heard` (`client_purged_route_stays_heard`). | The markers of RFC 7313 counted only on a blind session. | They always count. If the node restarts between them, the session is blind. | `a_route_that_a_refresh_leaves_out_is_seen_to_go` |
| GoBGP's hard reset with words was read as a hold timer (`outside_bare_hard_reset_is_read_as_a_timeout`). | Its length and first letter were taken for an inner code. | A letter is no subcode. The length cannot tell, since a true inner Cease with four letters also begins with its own length. | `a_hard_reset_may_have_words_in_place_of_a_reason` |
| A failover between members of a confederation was never logged. | Their segments were left out of the path. | They are in it. | `the_members_of_a_confederation_are_in_the_path` |
| On a session older than the tap, 0.0.0.0/1 and 128.0.0.0/1 were read as a path identifier. | Any two short prefixes tipped the guess. | Only a list that begins with a zero byte, or has no other reading, may have identifiers. | `two_short_prefixes_are_no_path_identifier` |

**Cost.** What a confederation sends to the outside [needed further rules](a-trail-ended-at-a-confederations-border.md).
Without the OPENs the encoding is still a guess. It now errs for identifiers from 2²⁴ on, where the list can be read both ways.
