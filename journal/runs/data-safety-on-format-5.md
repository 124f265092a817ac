# Data safety on roster format 5

Run by a model that wrote none of the marks, the planner or the runbook.

## Sequence 810655

`810655 retire:2 retire:0 restore-behind:2 rotate:1` needed `--trust-tail`, and no longer did once new clusters had format 5. Its test had been moved to the next seed.

Only the retired `r-2` has a write of `r-1`, with the seal of height 5. That seal proves the write if three of its five signers still have their keys, since two could be liars or misled.
The keys of `r-0`, `r-1` and `r-2` have ended. A certificate has the first five votes to arrive, and format 5 changes the messages, and so that race.

| format | seed | signers | with present keys | result |
|---|---|---|---|---|
| 4 | 810655 | 0, 1, 2, 5, 7 | 2 | A gap until the tail is trusted |
| 5 | 810655 | 0, 2, 4, 5, 7 | 3 | The write returns by default |
| 5 | 810656 | 0, 1, 2, 5, 7 | 2 | A gap until the tail is trusted |

All three are right. The test now pins each result with its count of signers.
