# Trials that lacked some notes decided what was verified

**Found by** sweeps of simulator seeds (20000000669, 20000001413 and 20000002085, with `--lie random`) and the history checker (seeds 7310012 and 7310038). A lie had a part only in the third.

Trials on the fleet's notes choose which searches run, and which causes are added. With one node's notes unsealed or lost, they can choose otherwise than with all.

| how it showed | cause | fix |
|---|---|---|
| A partial `why` verified steps that the complete one lacks. | The search counted as settled before the trials had listed their gap. With all notes, they confirm the trails and no search runs. | Where notes could have confirmed the trails, it is settled only if the trials leave no gap. |
| The same, for a burst that ends as it began. | Such a burst is not tried again, so nothing asked whether an unsealed node had kept the notes from confirming it. | That node is a gap if a trial rested on it, or if it could alter one. |
| Two complete answers had other leads. | The trials that end the search for leads took an unsealed node's messages as they had come, and listed no gap. | They put the same test to it as other trials do. |
| After a recovery, a partial `why` verified a reset that made no difference. | The links of a node with lost notes are not read, and only gaps with `retry` unsettled a search. | Lost notes unsettle it too. What it finds is then a lead. |
| After the loss of a whole log, it verified a step of a hunt that the earlier answer had not needed. | The same, for a search that met the lost log. | So does any loss that keeps a page from being read. |

My first fix was the first row alone, and mended neither seed. Trying the hidden node at its most open mended one. In the other, the hidden change was a withdrawal, which that test never tries.

**Test.** `a_search_that_only_missing_notes_call_for_verifies_nothing` and `a_node_that_is_sealed_late_changes_no_leads_of_a_complete_answer`, whose seeds failed before, and `a_loss_does_not_turn_an_idle_reset_into_a_verified_cause`.

**Cost.** Beside an unsealed node or a loss, a cause that is on no trail is more often a lead. A flap or a false step can have one more gap until that node is sealed.
