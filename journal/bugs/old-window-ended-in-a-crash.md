# The benchmark's old window ended in a crash of every node

**Who found it.** The first run of `lab bench old`, for K65.

**How it showed.** On 20 nodes with seed 7502301, a question about day 29 took 8 round trips at the median, and one about the last minute took 5. The wait was 2.2 times as long, where the goal is 1.5.

**Cause.** The benchmark, and not the age. It switched the simulated fleet off at the very instant at which the old window ended, while it waits for the recent window to be sealed.
So each node's next run closed the block with the window's end. The checker must then ask every sender whether it lost the end of its log, and the receiver for its signed batches. That is two round trips more.

**Fix.** The fleet runs on for 5 s after the old window. The questions, the goal and the product are unchanged.

**Test.** None in CI, since the benchmark takes minutes. [A shorter form](old-window-ended-in-a-crash.patch) plants the same kinds of cause on day 29, an hour ago, and on the running fleet.
It has four runs of the fleet in place of 41, and 30 questions of each age. Each row is one run of a dev build on a busy host, with no wrong answer.

| median round trips; ms | day 29 | an hour ago | the last minute |
|---|---|---|---|
| Before | 6; 96 | 6; 93 | 4; 60 |
| Before, again | 8; 117 | 7; 102 | 4; 60 |
| After | 4; 66 | 4; 74 | 4; 59 |

The whole benchmark was not run again.

**What is left.** A window that does end within a block of a sender's crash still takes those two round trips. The first could go with the account's own reply. That was not built.
