# `recover` took back a write that was confirmed while it ran

**Found by** an independent test of the operator's tools, with one slow sync at the operator.

**How it showed.** A node confirmed a write after the plan was made, and died. The era had its older head. No answer had the write, and `status` asked for nothing.

**Cause.** The notaries seal until the era reaches them, and then drop their table. A node that runs gets its row back, but a dead one cannot.

**Fix.** A notary keeps the table that it leaves. It asks for a recovery while that has a later row of an overdue node, outside every doubt. `recover` waits for that word, and then makes a second plan. If it is killed before, `status` says `RECOVER`.
The kept table vouches for the head even if the node has been retired by then.

Stopping the notaries before the survey was rejected. Without a time limit, a killed `recover` would stop the sealing. With one, a slow `recover` has the same race.

**Test.** `the_notaries_ask_for_a_row_that_was_sealed_after_the_survey_if_its_node_has_died`.

**Cost.** `recover` returns about 2 s later, or 5 s if a node has just died. Between the two eras, answers about the write are partial.
