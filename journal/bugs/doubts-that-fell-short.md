# Doubts that fell short of a lost write

**Found by** the test of sequences, in about 15,000 fresh ones. In each, `get` exited 0 without a confirmed write. Each is now a test in `sim/sequences/tests.rs`, and failed before.

| seed | trigger | cause | fix |
|---|---|---|---|
| 712878 | Clocks are under 2 s behind a true `--stopped`. | The tolerance for the operator's clock was applied to that time too. | `--stopped` counts exactly. |
| 16215, 810579 | A second history has early dates, and a second restore erases it. A keeper has more of the first. | The doubt began at that keeper's head. | If seals or logs show a second history, it begins no later than the first start on the backup. |
| 714476 | A restore to before the last era, and then another outage. | Only the last outage could be one that had joined the era's own. | Any can. |
| 711419 | A node joined after the backup, and is not named. | Only restarts were suspect, and its log begins anew. | So is a first block after an outage began. |
| 810800 | A log begins anew with clocks behind, while emptied notaries wait for theirs. | All blocks counted as the first history until those were back. | Not those of a node that has recorded in its present run, while clocks are behind. If they were corrected first, this is still open, by reading. |
| 711209 | The last block before a doubt is damaged. | The restart then seemed to begin before the doubt, so a later era took the second history for the lost one, and shrank the doubt. | A restart counts if it ends in the doubt. |

**Cost.** A node that joined after an outage is doubted from the start, unless a lost seal shows that it joined before the restore.

**Not a bug.** Seeds 2637 and 810316 need `--trust-tail` for a block under a former key, whose next block is damaged in every copy. Witnesses keep only their last row, and nothing links the block to that.
This was read from the trace of 2637. It is the manual's limit about former keys.
