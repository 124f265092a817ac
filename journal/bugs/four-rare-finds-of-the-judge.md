# Four rare wrong answers under random rules

**Found by** the judge of random rules, in 42,000 fresh questions from seed 40000000000 on. Each is now an example, which failed before.

| wrong answer | cause | fix | example |
|---|---|---|---|
| `effects` of a filter had no withdrawal. | The same filter had been put, sent and dropped within 250 ms, so the last one sent nothing. | A removal counts from the first change to the input's own key that the input raced. | `a_filter_that_is_put_again_within_a_tick_has_its_withdrawal` |
| `why` about an address began with a prefix that came and went in the window. | The lasting prefix came while that one hid it, so no burst spanned the window. | If the window's ends have different matches, the other prefixes are weighed across all of it, and come first. | `why_about_an_address_begins_with_a_prefix_that_came_hidden` |
| `why` named another node's later heartbeat. | A tick of the clock was spared first, and without it the true cause looked undone. | The keys of the causes are tried first. | `a_later_heartbeat_of_another_node_is_no_cause` |
| `why` named a mended reset beside the change that took its place. | Only the first change of a burst was checked for that. | So is the last, if trials have another cause and no message is still on its way. | `a_mended_reset_is_not_named_beside_its_stand_in` |

Six more finds called a correct node a liar, and were the fault of the judge's stage. Two pauses in a row outlasted the hold time, with no heartbeat between them and no reset. A real node has one or the other.
The stage now sends heartbeats when a node wakes (`two_pauses_in_a_row_outlast_no_link`).

The judge now also checks that each burst about an address ends with a change of its longest match.
