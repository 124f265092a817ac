# A quick CI

CI took 1,854 s. Cargo ran 50 test binaries in turn, a file's clusters ran four at a time, and the loops over seeds each used one core.
Under nextest, the tests' own times added up to about 7,000 s on a busy machine, of which 1,700 s were idle clusters that mostly wait.

| change | why |
|---|---|
| One pool for all binaries, with nextest | No binary waits for another's slowest test. |
| Weights: 1 core for idle nodes, 2 for a cluster, 4 under load, 8 for a loop over seeds | With 2, 6 and 16, the sum came to seven minutes of 32 cores. |
| Seeds of one test run side by side | One test for each seed needs a macro or another harness, and gains no more. |
| Installs, linters and three builds side by side | They need separate target folders, since cargo locks one. |
| The browser tests and the history runs together, after the Rust tests | The history checker judges deadlines of 10 s, so it does not share cores with the pool. |

The changes were not timed one by one. No test was dropped or is retried. The tests that need libfaketime are ignored by `tools/test` and run
by `.ci/run`. CI gained a build of the last release, and a history run through a rolling upgrade from it.

## Two lanes

CI grew back to between 21 and 24 minutes, of which the Rust tests took 16. The clusters came first in the pool, and mostly wait. The tests that only compute began when those had ended, and one
of them ran 150 seeds in turn, for 450 s. The history runs began after that.

| change | why |
|---|---|
| The 2,035 tests that never read the real clock run beside the other 692, in the kernel's idle class | They get the cores that the clusters leave, and take none from them. `nice` would be weaker: the kernel wakes a task on a core with only idle work as if that core were free. |
| The history runs and the browser tests follow the 692 | They no longer wait for the others. |
| The lints and the tests of signatures run in the idle class too | They held up the build that all tests wait for. A lint's failure is now reported only at the end. |
| The stories of `causes` and `cures` run their seeds side by side | The same seeds and judges, without the tail of 450 s |
| The Python client's tests start first | They wait for over 360 s in all. Splitting them would add load and end no sooner than the other clusters. |

Cores that share a cache or a processor still slow one another. If a test with a deadline fails only in CI, suspect that first.
