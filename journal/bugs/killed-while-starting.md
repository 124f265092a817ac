# A node that was killed as it came up waited for a silent witness

**Who found it.** An independent test of the core.

**How it showed.** A short run got its first block sealed, and died before it saw that seal. At the next start one witness was down, and the node waited for it for good, although no notary had restarted.

**Cause.** Its [milestone](../decisions/a-restart-beside-a-silent-witness.md) was from before the short run. A notary answered only if all tables since had one incarnation of the node, since only then did it know that the longest head has all the others.

**Fix.** A notary checks that each new row extends the sealed one. If the sealed one is also the longest that it has voted for, the new incarnation's head has all earlier ones, and the chain goes on.
It starts afresh if it took a seal without that check, or had voted for a longer head.

An emptied disk takes a longer head to include its deposit's. Across incarnations that holds for the confirmed part, if the deposit's seal has all that was confirmed before it. So a node that sees a rollback marks no milestone.

| other option | why not |
|---|---|
| Answer with one head for each incarnation | It needs a new message, a crash loop makes the list long, and an emptied disk cannot show old heads. |
| Mark a milestone at the start | The node dies before it sees a seal of its own. |

**Tests.** `a_node_that_was_killed_as_it_came_up_restarts_beside_a_silent_witness` and `a_chain_goes_on_through_restarts_only_if_the_notary_has_checked_them`.

**Cost.** One more head in memory for each node, at each notary.
