# A node with a new key put its gap at a healthy peer

**How it showed.** Three seconds after a readmission, a `why` had a gap with `retry` at the healthy `r-2`: "only a key that r-5 has replaced vouches for it". It was gone 17 s later.
The answer was rightly partial, since `r-5` had not sealed that far. But that gap named the wrong node, and a doubt that was not founded.

**Cause.** A message counts if its sender still had that key when it was logged. Past the end of a log, the head's roster version stood in for that. A node that is back
signs its old head with its new key, so its last messages looked void until it had sealed another block.

**Fix.** While an active signer has not sealed that far, the key is unsettled: the gap is the signer's, and the step is unconfirmed. A send that differs from such a batch
was verified, and is now unconfirmed too (no test of its own).

**Test.** `a_node_that_is_back_with_a_new_key_is_the_only_gap_until_it_has_sealed` in `rosters.rs`. Without the fix it has the gaps of the recorded answer.

**Wrong guess.** That the sender's log could not be read. The query succeeds.
