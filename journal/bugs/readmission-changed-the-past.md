# A readmission changed the past

**How it showed.** A node logged an input, and was quarantined before that was sealed. `why-not` said `never_originated` and `changes` lacked the input, both complete.
The node was readmitted on its own disk. The same questions then had the input, complete again.

**Cause.** An excluded node is read as far as its log goes, and that log grew backwards in time. Nothing marked where it had ended.

**Fix.** `readmit` takes the end from a seal under which the node is out, and signs it with the roster version. An answer about a time under an earlier, excluding version reads the log only that far.

| option | why not |
|---|---|
| The node drops what it had not sealed | It loses logged writes, and peers hold its commitments to them. A liar need not drop anything. |
| The node logs the end itself | A liar's word. |
| Notaries mark it in the row | Notaries that are restored from before the quarantine would mark too early a time, and deny confirmed writes for good. |
| A gap for the last second | Every `never_originated` would be partial for a week after any quarantine. |

`effects` of a liar had the same hole, for a message that the node took in that second (`nor_does_a_liars_message_that_it_took_in_that_second`).

**Tests.** `an_input_that_is_sealed_only_after_a_readmission_enters_no_earlier_answer`, and `what_a_node_seals_after_its_readmission_changes_no_answer_about_its_quarantine` on real processes.

**Cost.** A few bytes in such a version. Amendments without them are encoded as before.

**What is left.** A version that is signed without a seal notes nothing, and answers then [have a gap](readmission-without-an-end.md).
