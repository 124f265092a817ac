# A liar replaced its past after a restore

**How it showed.** The notaries were restored, and a node got another branch sealed in place of the one that they had lost. A complete `get` about that time changed, and was complete again.

**Cause.** Only the owner's own admission made such a span a gap.

**Fix.** When a witness learns of a rollback, it notes heads of its copy up to the lost time. If the sealed row is not in that branch after 5 s, it signs and publishes them with the proof of the rollback.
An asker looks for one of them in the sealed log, and has a gap if it is not there. The heads accuse nobody, are not listed as faults, and outlast the owner's key. Each witness has its own places
for them at the notaries, so the owner cannot crowd them out.

| option | why not |
|---|---|
| Notaries wait for the witnesses, and seal their head | With one lying witness there are two branches, and nothing shows which was sealed. A late witness loses anyway. |
| Witnesses keep certified rows of running nodes | Four times the rows to serve each second, and the last second is still open. |
| A gap from two conflicting heads | The liar need not show its new branch to a correct witness, and a lying witness could swap the two. |
| A gap on a witness's word | One lying witness would spoil answers about a correct node. |

**What failed.** The first version noted heads only once the rollback was known. If the only proof is with a node that is down, a witness can be offered the new branch before that. So it also notes
them before any block that does not extend its tail, and keeps those for a minute.

**Tests.** `a_past_that_was_replaced_after_a_rollback_is_a_gap` and `a_witness_cannot_make_a_gap_in_a_log_that_is_whole` in the simulator, and
`a_witness_makes_the_replaced_time_a_gap_without_the_owners_help` on real processes. The owner runs correct code there: the tests hide the newer copy from it, and ignore its admission.

**Cost.** After a rollback, a lagging witness publishes up to 12 KB and two certificates, and questions about that time read one more path of the log. If a correct node had abandoned unsealed
blocks, a lying witness can make those seconds a gap, once there has been a rollback. At first it could [do much more](kept-heads-made-false-gaps.md).

**What is left.** The old past is not served again. Until the heads were published, about 10 s, the new one [was answered without a gap](replaced-past-was-answered-first.md). A witness that is
offered the new branch and crashes before it publishes has lost its note.
