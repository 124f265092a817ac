# Liars could flood a correct leader, and a dead one kept its place

**Found by** a review, and by the liars `Complains` and `AsksAgain` of the seal's test fleet. The dead leader was a known issue.

| how it showed, at 200 nodes | cause | fix | test in `seal/tests/leaders.rs` |
|---|---|---|---|
| Ten liars drew 11,362 more copies of the changes in 5 s, 800 of them from the leader. | A peer got 16 a second from each notary. | It gets one. The leader gives them only to its relays. | `liars_get_each_seals_changes_once_from_a_notary` |
| They had 742 more reports passed to the leader. | All notaries passed on a complaint that the next seal lacked, although that was proposed before it. | They wait for the second seal. | `complaints_that_just_miss_a_proposal_are_not_multiplied_onto_the_leader` |
| A dead leader stayed for up to 10 s after slow ones. | Every leader got the allowance for slow machines. | A late leader keeps saying that it is up. One that falls silent gets only half of what congestion is measured to cost. | `a_dead_leader_is_soon_replaced_although_those_before_were_slow` |
| A correct leader was replaced ten seals after a long stall. | It was blamed for notes that the nodes had held back. | A node's newest report must have notes too. | `the_first_seal_after_a_long_stall_is_small_and_the_notes_follow`, in `stalls.rs` |

**Cost.** A lying leader can keep a head out for one more seal. A leader of 0.6.0 does not say that it is up, so it gets no patience until it has proposed.
Liars can still have each relay send each of them one copy of the changes, and each notary one ledger every 2.4 s at 2,400 nodes.
