# What 0.3.0 cost after its first fixes

[Figures](figures-of-earlier-releases.md#what-030-costs) has the current runs. These are earlier ones.

Release builds of `efa4dd6` (0.2.0) and `e0f3f30` took turns on one idle machine of 32 cores (AMD EPYC), with 64 nodes on a RAM disk, three runs each.

| what | method | 0.2.0 | 0.3.0 |
|---|---|---|---|
| A confirmed write, p50 | `lab bench record --seconds 5`, at 5,000 events a second, 5% liars | 10, 10, 9 ms | 524, 579, 574 ms |
| Its p99 | the same | 23, 23, 32 ms | 925, 981, 975 ms |
| CPU for each event | the same | 19, 15, 17 µs | 25, 20, 21 µs |
| A restart until recording, worst, with all witnesses up | `lab bench recover --repeats 2`, at 200 events a second, no liars | 1.18, 1.18, 1.18 s | 0.22, 0.22, 0.22 s |
| One answer of 49,717 vertices, p50 | `lab bench wide --repeats 2`, the same load | 0.90, 0.85, 0.81 s | 3.8, 3.5, 3.6 s |
| Its bytes | the same | 5.4 MB | 9.0 to 9.1 MB |
| `incident` at 50 questions a second, p50 | `lab bench incident --window-s 10 --seconds 10`, at 5,000 events a second, 5% liars | 46, 40, 39 ms | 807 ms, in one later run |
| Its p99 | the same | 178, 116, 106 ms | 9.8 s |

The three `incident` runs of 0.3.0 were stopped at 90 s, while the benchmark still planted its causes one seal at a time. The later runs are of `0e0bca1` with
the benchmark's writes overlapped, one run each:

| nodes, events a second | questions | p50, p99 | gateway's CPU for each | wrong |
|---|---|---|---|---|
| 64, 5,000 | 500 at 50 a second | 0.81, 9.8 s | 157 ms | 0 |
| 64, 5,000 | 150 at 5 a second | 0.16, 0.75 s | 217 ms | 0 |
| 140, 1,000 | 200 at 4 a second | 0.51, 5.1 s | 783 ms | 0 |
| 140, 1,000 | 3,000 at 25 a second | Overloaded, and stopped at 290 s | | Not counted; many had no answer in 120 s |
