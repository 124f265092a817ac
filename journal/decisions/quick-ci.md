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
