# Needless permanent gaps in `effects`

| found by | how it showed | cause | fix |
|---|---|---|---|
| The history checker, seed 5120006 | A message in flight had a gap for sends that its sender had lost in an earlier session. | The check that it had not arrived met the old session, which the receiver still held. If that had brought the same value within 5 s, trials also took the old receive for an effect. | Lost sends are no gap in that check. A receive from before the input is no effect of a send that is still in flight. |
| An independent test of the operator's tools | While a neighbour kept its link to a retired node, `effects` was partial for good. | It looked for each send in the log of the node that had left. | A send under a roster that excludes its receiver, after that log's end, never arrived. Its note says so. |

A send between the log's end and the new roster stays a gap: the node may have taken it, and passed it on.

**Tests.** `a_message_in_flight_on_a_new_session_needs_no_lost_send`, which was a known issue, and `a_send_to_a_neighbour_that_has_left_is_no_gap_in_effects`.

**Cost.** None.
