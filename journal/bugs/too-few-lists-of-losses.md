# Three lists did not rule out a loss

**How it showed.** The developer who took up the known issue of [the earlier fix](one-list-hid-a-loss.md) found these by reading, and then showed each in a test.

| case | fix | test |
|---|---|---|
| From 60 nodes on, three notaries may lie. If they answered first, their empty lists made an answer complete. | The asker waits for one more list than there may be liars, and takes up that many offers while they promise more than it has. | `as_many_prompt_notaries_as_may_lie_hide_no_loss`, which covers the lists only |
| A notary that had just started put off its list, but gave its proofs of rollbacks at once. A call for them that failed counted as none. | They are asked for after the list, and the list counts only with them. | `proofs_of_rollbacks_are_asked_for_after_the_list` |
| A peer with an old roster was sent a loss before the version that it was signed under, and dropped it. | Losses are offered again whenever a peer tells the same version. | `losses_are_offered_again_once_a_peer_can_verify_them` |

**Cost.** One more round trip for a list, which is fetched while the question runs. A fleet of 300 has 32 notaries asked in place of 6, and one of 2,400 has 242. A node that keeps a loss sends a few more small offers. None of this was measured.

**What stays.** Three correct notaries that have not heard of a loss rule it out: `known_issue_three_notaries_that_have_not_heard_of_a_loss_do_not_rule_it_out`. If the others are silent, the asker sees just what it sees on the
small side of a partition in which nothing was lost, and answers about the sealed past are promised there. The same holds for a lying node that alone is in reach.
