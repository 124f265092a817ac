# The second history vouched for the first

Several proofs in the plan read "the last seal" or "the noted head", and took them to be of the lost history. After a restore they can be of the new one. No slip was needed.

| found by | how it showed | fix |
|---|---|---|
| The test of sequences, and an independent test of restores | A node was retired or quarantined after the restore. The roster noted the backup's head, and its log counted as whole. Once readmitted, it denied a confirmed write. | An exclusion ends a log only if it is sealed before the outage, or in a lost seal with a later head than the backup's. |
| The independent test | With a true `--stopped`, two witnesses that had long been down vouched for the end of a log. | One check comes before all that other nodes say: if a second history may have been sealed unseen, the log itself must reach `--stopped`. |
| Sequences | After two restores, every disk was behind the last seal, which was taken for the first history's. | That takes a survivor that saw it. A restart that ends after the last seal is never whole. |
| Sequences | The second restore erased the first one's outage, and the survivor had been down for that. | A restart since the backup is whole only if some log runs through it. |
| Sequences | A late disk shrank a doubt to its head, although its copy had itself gone on from the backup. | The doubt shrinks only as far as a restart at the backup, or one that no log runs through. A keeper that ran through the restart clears it. |
| Sequences | The plan took a branch that its keeper had set aside, and for which it lists no restarts. | Such a branch may have one anywhere after its fork. |

**Tests.** `a_second_restore_hides_no_loss_of_the_first` and `a_node_that_is_retired_after_the_restore_is_in_doubt`, whose sequences failed before.

**Cost.** A node that was retired long ago gets a doubt over the outage, if no seal from before that is left.
