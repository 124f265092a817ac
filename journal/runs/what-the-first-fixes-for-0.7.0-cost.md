# What the first fixes for 0.7.0 cost

`216b1e3f` (before) against `607e4f4d` (after), as release builds in turn, on an otherwise idle AMD EPYC virtual machine of 32 cores.

**In `lab bench cost`, a `why-not` now makes 23% more requests and has an 18% larger proof. No finished run had a wrong answer. The cost of recording was not measured, and there are only two runs of each commit.**

```
cargo build --release --locked -p inquest
inquest lab bench incident --nodes 300 --rate 100 --window-s 20 --qps 10 --seconds 20 --seed 7019001
inquest lab bench absent --nodes 100 --rate 30 --repeats 5 --seconds 5 --seed 7019002
inquest lab bench cost --nodes 100 --rate 30 --window-s 20 --qps 10 --seconds 10 --kind why_not --seed 7019003
inquest lab bench record --nodes 8 --seconds 12 --seed 7019004
```

Each ran in an empty folder, under `timeout -s INT -k 10` with 170, 70, 80 and 60 s. Each build ran its own judge.
Figures separated by commas are separate runs. The last column places the median of the later commit against the range of the earlier one.

| | `216b1e3f` | `607e4f4d` | against the range |
|---|---|---|---|
| **`incident`**, 200 questions: exit status | 0, 0 | 0, 0 | |
| p50, ms | 41.9, 36.8 | 51.2, 43.2 | **above, both runs: +20%** |
| p99, ms | 343, 264 | 324, 336 | inside |
| wrong; unanswered | 0, 0; 0, 0 | 0, 0; 0, 0 | same |
| partial, % | 26.0, 20.5 | 23.0, 23.5 | inside |
| partial and not about a death, % | 17.5, 10.5 | 15.5, 11.5 | inside |
| cause verified, % | 96.0, 86.5 | 91.5, 84.0 | inside; one run below |
| CPU of the client, ms | 89.6, 64.7 | 82.2, 77.3 | inside |
| CPU of the gateway, ms | 11.2, 8.0 | 10.5, 9.5 | inside |
| CPU of all nodes, ms | 48.4, 36.9 | 45.2, 41.3 | inside |
| **`absent`**, 5 questions: exit status | 0, 0 | 0, 0 | |
| p50, ms | 39.6, 34.2 | 38.5, 35.8 | inside |
| the slowest of five, ms | 44.4, 45.7 | 48.5, 45.1 | above by 1 ms; one run inside |
| wrong; partial, % | 0, 0; 0, 0 | 0, 0; 0, 0 | same |
| median answer, kB moved (83 vertices in all runs) | 77.5, 75.0 | 78.1, 73.3 | inside |
| **`cost`**, 33 why-nots: exit status | 0, 0 | 0, 0 | |
| p50, ms | 47.5, 43.0 | 61.8, 54.6 | **above, both runs: +29%** |
| p99, ms | 338, 330 | 347, 320 | inside |
| requests a question | 20.5, 20.5 | 25.3, 25.3 | **above: +23%** |
| proof, kB a question | 336, 336 | 395, 395 | **above: +18%** |
| CPU of the client, ms | 25.2, 24.1 | 34.2, 29.3 | **above, both runs: +29%** |
| CPU of the gateway, ms | 21.7, 20.2 | 27.3, 24.4 | **above, both runs: +23%** |
| wrong | 0, 0 | 0, 0 | same |
| partial, % | 6.1, 6.1 | 6.1, 6.1 | same |
| cause verified, % | 93.9, 93.9 | 93.9, 93.9 | same |
| **`record`**: exit status | 124, 124 | 124, 124 | no figures |

No answer had a `LIMIT` line.

## How far this goes

The requests and proof sizes of `cost` repeat exactly from run to run, so that rise is not noise. It is one seed and 33 questions, and the fix that causes it was not looked for.
The rise in the p50 of `incident` is less sure: a range of two runs is narrow, and the CPU for each question did not leave its range.

## What failed

- `record` had not ended after the 60 s that it was given, on either commit, and was interrupted before it printed anything. That limit was probably too short. So there is no figure for CPU or bytes an event.
- A third run of each commit was stopped at its limit of 330 s and gave no figures, so its answers are not known to be right. The virtual CPUs waited 2,602 s (before) and 717 s (after) for the host in those runs, against 3 to 9 s in the other four, which points to a busy host.
- There was no time to run either again.
