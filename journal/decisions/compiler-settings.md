# Compiler settings

**Problem.** [The asker's profile is flat](the-askers-cpu.md), which should suit whole-program and profile-guided builds. Neither had been tried.

## Measured

`lab bench cost` on a written fleet of 200 nodes at 300 events a second, seed 7502401, on an idle machine. Cells are the CPU for a question in ms, one for each run.

| build of `8cae0a8f`, 100 questions | client | gateway | nodes | build time, four at once |
|---|---|---|---|---|
| As released: thin link-time optimization | 63.1 | 70.7 | 35.2 | 299 s |
| One unit of code generation | 60.2, 60.7 | 67.7, 64.5 | 32.7, 30.4 | 520 s |
| That, with fat link-time optimization | 59.1, 58.9, 59.3 | 63.0, 64.2, 64.0 | 30.3, 30.5, 30.5 | 879 s |

The builds were meant to run side by side, but a fleet's folder takes one reader, so each round measured whichever came first. That left one run of the released settings.

| build of `c1c792b3`, 60 questions, six runs side by side | client | gateway | nodes |
|---|---|---|---|
| As released | 60.2 to 63.7 | 67.5 to 72.2 | 35.2 to 38.0 |
| Profile-guided, trained on 150 questions of another fleet | 60.6 to 64.5 | 69.2 to 76.3 | 35.3 to 39.8 |

## The choice

The settings stay. Fat optimization gains about 6% in the client and 13% on the nodes, on thin evidence, and makes the README's first command three times slower.

The guided build gained nothing, against our guess of a tenth or more. We did not check that the training profile had counts for the hot functions, so that may be a fault of the trial.
