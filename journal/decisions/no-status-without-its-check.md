# A question that ran out of time verified a lie

**How it showed.** Askers of `effects` were held up until their time was over. Their partial answers verified sends that the complete answer marks faulty.

**First guess.** One line: `lone_sends` let any receive vouch for its send, even one that said something else and had not been settled. That was true, and one of four causes.

**How the others were found.** `sim/cuts.rs` ends a walk at each wave, for one log or for all. It also takes a whole proof and leaves out one check, as a gateway can.
The ground truth judges each partial answer. All 971 single edits of the exhaustive search, with 12 cuts for each kind of question, gave 90,582 answers; 7 cases broke a promise after the first fix.

| cause | fix |
|---|---|
| A receive that misquotes its send still vouched for it. | It vouches only if it says the same. |
| Several checks take "could not be proven" for "innocent": `is_void`, `prove`, `check_lag`. Found by reading. | `Graph::in_full` wraps each check. If a lookup in it was cut or not served, it verifies nothing. |
| An absence is not replayed if its causes vouch for it. When the sender's side could not be read, nothing did. | It is replayed then. |
| If the last change of a burst could not be read, the first was taken for it, and lost its tie to the burst. | No first change without the last. |

**What lost.** To unverify every vertex of a cut answer is sound, and makes a partial answer useless. To fix each of the lookups by hand leaves the next one open.

**A judge that was too strict.** It first demanded that no vertex be verified in a partial answer and faulty in the complete one. But a true record turns faulty once its node is shown to have kept it
for too long, or to have signed a message under its position (seed 102, `equivocate`). A partial answer that lacks that other log verifies the record, which did happen. So records are judged by the ground truth, and that rule holds only absences.

**Found on the way.** The simulator had never asked `effects NODE`. It showed a send from just before the lookback as in flight, although it had arrived and been replaced. One that a reset had dropped before the lookback showed so too.
Only pages from before the lookback could tell, so such a send is no longer shown in flight at all.

# A question that used all of its time said `retry`

`effects` over a chain of 50,000 messages ran out of time on every try. Of one log's 40 s, about 10 went to three requests at which the node worked for its full 3 s. Only time on the asker's
own cores counted as the question's, so it fell short of three quarters. The wait for a reply now counts too, if that reply was of use and came within 100 ms and 0.1 ms for each task.
The asker's adaptive estimate was not used: it grows in an overloaded fleet, and would make a gap permanent that a quiet hour fills.
