# A history that a second restore erased had no gap

**Found by** the test of sequences (721547), and then by 2,000 sequences aimed at two restores under slow clocks.

**How it showed.** A second history bore early dates, and a second restore erased it. A retired keeper had more of the first. The doubt began at that keeper's head, so `get` exited 0 without a confirmed write.

| seed | cause | fix |
|---|---|---|
| 721547 | The backup was dated by the latest seal that a named node had started with, and two had restarted since. | Each named node's seal counts, and so does each restart in an outage. |
| 9200187 | The headers of both histories fitted one, so the plan saw no fork. Here the first history lost the write. | Two sealed heads on different branches of a log show one. |
| 9200259 | Only seals were left of the second history, and no restart showed its start. | The doubt then begins at `--backup`, the last era or the log's start. |
| 9201438, 9201911 | The survey showed no second history (traced in the first). | While clocks are behind, the doubt begins at the outage. |

**Wrong steps.** To widen the doubts of nodes that are not named gave a sound log a gap (simulator seed 20000002548). So did the third fix, while it applied beside a known restart too.

**What is left.** If the clocks are set before the second restore, and no disk has a trace of the second history, it looks like one restore:
`known_issue_a_history_under_slow_clocks_is_in_doubt_although_a_restore_has_erased_it`.

**Tests.** These sequences, in `sim/sequences/tests.rs`. Each failed before.

**Cost.** After a restore under slow clocks, the time that a surviving keeper has of a restored log is a gap too. Its writes stay.
