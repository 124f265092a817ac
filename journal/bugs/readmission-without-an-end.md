# A readmission without a true end gave wrong complete answers

**How it showed.** Two tests that the author of the [earlier fix](readmission-changed-the-past.md) had left as known issues.

| case | complete answers about the quarantine |
|---|---|
| `readmit` had no seal, as when it is signed offline | gained an input that the node had not sealed then |
| Notaries were restored, and both `quarantine` and `readmit` saw the shortened row | lacked a confirmed input, even after the node had sealed it again |

**Cause.** With no end noted, the checker read the whole log as if it had always been that long. And the command took any row of an excluded node for final.

**Fix.** The command asks the running nodes for their proofs of a restore, and notes no end if one may have cut the row. Without an end, the checker reads the whole log, and lists a permanent
gap if that has any record between the quarantine's note and the asked time. It also does if that note is before the lookback or the window, since the log may then not have reached into it.
Readmissions in the first roster format, which has no place for an end, are read as before.

**Tests.** `such_an_input_is_a_gap_if_the_readmission_is_signed_without_a_seal`, which replaces the known issue, and `a_readmission_that_notes_no_end_hides_no_input_after_an_early_one`.
On real processes, `a_quarantine_and_a_readmission_after_a_restore_hide_no_confirmed_write`.

**Cost.** After such a readmission, answers about the quarantine that search the node's log are mostly partial. That includes a row that had come back whole, which the command cannot tell from a cut one. One new log query.

| considered | why not |
|---|---|
| Refuse the readmission | It is what brings the confirmed writes back, or a quorum of a small cluster. And an offline root key could never readmit. |
| Take the end from the row's late spans | Only eight are kept, and restored notaries would give too early a one. |

**What is left.** If no running node knows of the restore, the command sees just what it sees when the node had stopped at the time of the backup. It must note that end then, or no readmission
could note one. The asker [doubts that end](readmission-on-an-unknown-restore.md) once the restore is proven.
