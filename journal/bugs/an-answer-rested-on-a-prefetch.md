# An answer rested on a prefetch, and its own proof rejected it

**Found by** the history checker, in run 7310083.

**How it showed.** `check` said that the summary of a true partial `effects` was changed. The question was about a quarantined node, and was saved through a gateway.

**Cause.** A log's check also runs what the verdict is likely to need next. An asker and a checker guess differently, so the verdict may use such a finding only as a short cut. All six places that look at one were read.

| place | what was wrong | fix |
|---|---|---|
| `lost` and `tainted` in `effects` | After a readmission, the verdict asks about the log up to its noted end. These lists went by the finding for the whole log, if that happened to be there. | They go by the finding that was asked for, and by the noted end. |
| The send of a receive | A deep walk prefetches sends. If it was then cut, the answer had sends that the checker stopped short of. So could any large job's answer that ran out of time. | A send that was read before the cut counts for both. |
| The reason of an unread send, and whether a liar keeps a dead path | Either could use a finding that nobody had asked for. No case showed it. | They use what was asked for. |
| The outset of a why-not, and a false batch | Nothing: both had just been asked for. | The first is now kept in the graph. |

The same reading found a third case. An answer listed a proven liar that had sealed nothing, and its proof had evidence only beside logs that were read. A proof now has a part for each liar that it needs, and the checker reads the evidence in every part.

**Tests.** Each of these failed before:

- `what_a_node_lost_before_its_quarantine_is_not_known_to_have_stayed_lost`
- `a_chain_that_is_cut_after_any_job_has_the_answer_that_its_proof_gives`
- `a_proof_has_the_evidence_against_a_liar_that_has_sealed_nothing`

The staged tests also ask each small question once more with no looking ahead, and compare the answers. None of the other 786 differed.
Run 7310083 was not repeated, since its seed does not fix the timing. So the first row fits its symptom, and is not proven to be its cause.

**Cost.** A checker decodes the parts that it did not need. If one has new evidence, it reaches its verdict twice.
