# Costs of 0.4.0

Two release builds at a time took turns on an otherwise idle virtual machine with 32 cores (AMD EPYC) and 128 GiB, on a RAM disk.
Nodes, gateway and client shared those cores, and 5% of the nodes lied. Each seed ran once on each build, and no run is left out.
A dash is a figure that was not printed. The host was shared: "stolen" is how long the cores waited for it, summed over a whole run.

## Harder incidents before the release: `ec5d89d7` against `366b3a75`

```sh
inquest lab bench incident --window-s 20 --seconds 15 --nodes 200 --rate 100 --overlaps --seed 9202
inquest lab bench incident --window-s 20 --seconds 15 --nodes 64 --rate 20000 --seed 9301
inquest lab bench incident --window-s 20 --seconds 15 --nodes 200 --rate 100 --beside-wide 50 --seed 9302
```

Each run has 750 questions, at 50 a second. An unanswered question also counts as wrong.

| run | build | exit code | wrong, unanswered | p50 ms | p99 ms | gateway, client, nodes: CPU ms a question | verified, lead, neither, % | partial, limited, % | median vertices, round trips, kB | gateway MB | events a node a second | stolen s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| overlaps | `366b3a75` | 1 | **1**, 0 | 60 | 615 | 58, 59, 22 | 84.7, 15.1, 0.3 | 10.9, 0.3 | 23, 3, 92 | 1,455 | 64 | 611 |
| | `ec5d89d7` | 0 | 0, 0 | 74 | 454 | 58, 60, 22 | 81.3, 18.4, 0.3 | 10.5, 0 | 27, 3, 104 | 1,872 | 94 | 256 |
| full load | `366b3a75` | 0 | 0, 0 | 51 | 603 | 38, 40, 32 | 99.9, 0.1, 0 | 17.1, 0 | 14, 1, 51 | 1,353 | 19,132 | 111 |
| | `ec5d89d7` | 0 | 0, 0 | 32 | 203 | 24, 32, 18 | 99.9, 0.1, 0 | 17.1, 0 | 14, 1, 38 | 1,685 | 20,705 | 2 |
| beside 50 wide | `366b3a75` | cut off | – | – | – | – | – | – | – | – | – | 6 |
| | `ec5d89d7` | 1 | **353, 353** | **10,985** | **infinite** | 437, 256, 358 | 48.0, 4.9, 47.1 | 10.4, 0 | 17, 4, 177 | **11,012** | 72 | 3 |

- **Fifty wide questions at once overload one gateway.** 353 of the 750 small questions and 4 of the 50 wide ones got no answer. No answer that came was wrong.
  The refusals that were read all said: `the gateway is busy, and its queue moves too slowly; ask again in a second, or run another gateway`.
  The small questions that were answered had a p99 of 12.8 s. The wide ones had a p50 of 44 s and a median of 48,757 vertices.
- `366b3a75` was still asking those questions at the limit of 200 s, planting included. `ec5d89d7` took 196 s, so this does not rank them.
- The wrong answer of `366b3a75` was complete, and blamed a link's cost for a route that lost the selection:
  `wrong: no verified root cause is like Mark { node: "r-193", kind: Retract, tuple: "deny(r-33, 244.95.32.80/28)" }`
- In the first two pairs the older build lost more time to the host, so they do not show that the newer one is faster.

## Incidents on 200 nodes: `473c1e88` against 0.3.0 (`64719e0`)

```sh
inquest lab up --nodes 200 --rate 100 --liars 5 --seed 9311   # then twice more, with every seed one higher
inquest lab bench incident --incidents i.json --window-s 20 --qps 1 --seconds 20 --seed 9311
inquest lab bench incident --incidents i.json --window-s 20 --qps 50 --seconds 20 --seed 9321        # 0.4.0 only
inquest lab bench incident --incidents i.json --window-s 20 --cold --qps 5 --seconds 8 --seed 9331   # 0.4.0 only
inquest lab down
inquest lab bench record --nodes 8 --rate 20000 --seconds 12 --seed 9341
```

| asked, seed | build | questions | p50 ms | p99 ms | gateway, client, nodes: CPU ms a question | verified, lead, % | partial, % | median vertices, round trips, kB | events a node a second |
|---|---|---|---|---|---|---|---|---|---|
| 1 a second, 9311 | 0.3.0 | 20 | 1,285 | 2,246 | 1,761, –, – | 100, 0 | – | 93, 15, 2,431 | 91 |
| | 0.4.0 | 20 | 44 | 118 | 60, 41, 72 | 100, 0 | 35 | 16, 4, 252 | 109 |
| 1 a second, 9312 | 0.3.0 | 20 | 782 | 9,705 | 2,752, –, – | 75, 25 | – | 82, 17, 3,287 | 86 |
| | 0.4.0 | 20 | 65 | **570** | 115, 75, 120 | 100, 0 | 0 | 19, 4, 666 | 85 |
| 1 a second, 9313 | 0.3.0 | 20 | 1,205 | 4,752 | 2,746, –, – | 100, 0 | – | 103, 16, 2,237 | 79 |
| | 0.4.0 | 20 | 65 | 134 | 82, 66, 96 | 100, 0 | 0 | 29, 4, 707 | 87 |
| 50 a second, 9321 | 0.4.0 | 1,000 | 33 | 199 | 29, 39, 13 | 98.9, 1.1 | 25.9 | 16, 1, 22 | 158 |
| 50 a second, 9322 | 0.4.0 | 1,000 | 37 | **423** | 45, 53, 17 | 82.1, **17.9** | 21.3 | 20, 0, 0 | 101 |
| 50 a second, 9323 | 0.4.0 | 1,000 | 31 | 169 | 31, 41, 12 | 98.7, 1.3 | 13.4 | 23, 2, 62 | 130 |
| cold, 9331 | 0.4.0 | 40 | 107 | 250 | –, 200, 74 | 100, 0 | 30 | 25, 7, 1,116 | 50 |
| cold, 9332 | 0.4.0 | 40 | 112 | 291 | –, 206, 105 | 85, 15 | 27.5 | 19, 6, 1,208 | 207 |
| cold, 9333 | 0.4.0 | 40 | 93 | 184 | –, 164, 61 | 97.5, 2.5 | 17.5 | 22, 6, 1,089 | 37 |

Every `incident` run exited 0, with nothing wrong or unanswered. Every answer had a verified cause or a lead, and none of 0.4.0 was limited.
Of 20 or 40 questions, the p99 is the worst. At most 5 s were stolen from a run.

- **`record` gave no figures on either build.** Its limit of 60 s, start-up included, cut off all six runs (9341 to 9343).
- At 1 a second the median wait is 12 to 29 times shorter than in 0.3.0. The median answer also has 3.6 to 5.8 times fewer vertices.
- Each build ran its own benchmark, so one seed need not give the same questions.
- The runs at 50 a second and the cold ones came later on their clusters, so the nodes' caches were warm.
- The fleet has 200 nodes, not 300, for lack of time.

## 64 nodes: `3e3348cc` against the first working version (`b263dfe`)

```sh
inquest lab up --nodes 64 --rate 2000 --liars 5 --seed 9351   # then twice more, with every seed one higher
inquest lab bench everyday --qps 10 --seconds 15 --seed 9351
inquest lab bench wide --repeats 2 --seed 9361
inquest lab bench absent --repeats 2 --seed 9371   # 0.4.0 only
inquest lab down
inquest lab bench record --nodes 8 --rate 20000 --seconds 12 --seed 9381   # 0.4.0 only
```

| | `b263dfe` | 0.4.0 |
|---|---|---|
| `everyday`: p50 ms | 195, 568, 174 | 34, 37, 65 |
| p99 ms | 336, 3,198, 796 | 147, 197, 312 |
| Verified, % | 100, 100, 88.7 | 100, 100, 98.7 |
| Median vertices | 1,110, 1,136, 1,139 | 68, 85, 60 |
| Median kB | 6,863, 7,007, 7,113 | 285, 321, 293 |
| Client CPU, ms a question | – | 89, 111, 115 |
| `wide`: the faster wait, ms | 3,772, 3,222, 3,950 | 740, 893, 794 |
| The slower wait, ms | 3,965, 3,669, 5,029 | 760, 925, 912 |
| Offline check, ms | 3,809, 2,788, 3,031 | 341, 994, 874 |
| MB moved | 8.0, 7.1, 8.5 | **13.6, 12.7, 9.6** |
| Round trips | 5, 5, 9 | **13, 13, 14** |
| `absent`: the faster wait, ms | | 39, 100, 64 |
| The slower wait, ms | | 48, 152, 127 |
| Nodes read | | 16, 22, 19 |
| `record`: CPU µs an event | | 9.30, 10.57, **15.32** |
| Compaction, CPU µs an event | | 5.06, 5.99, 4.65 |
| Disk bytes an event, all files | | 46.8, 48.3, 46.6 |
| Disk bytes an event over 30 days | | 24.5, 24.0, 22.3 |
| MB sent by a node a second | | 1.04, 0.89, 0.99 |
| Mean memory of a node, MB | | 137, 145, 135 |
| Confirmed write, p50 ms | | 28, 25, 42 |
| Confirmed write, p99 ms | | 71, 66, 152 |
| Events a node a second | | 19,550, 17,543, 20,346 |
| Stolen s, over all workloads | 6, 348, 190 | 1, 241, 308 |

Every run exited 0, with no wrong answer and no confirmed event lost. In 0.4.0 nothing was unanswered, partial, limited or a lead.
Every `wide` and `absent` answer verified its cause. A `wide` answer has about 49,700 vertices.

- The second and third pairs ran on a busy host.
- The `everyday` answers differ in size between the builds, so those rows do not compare equal work.
- `record` ran here with new seeds and a limit of 120 s, since the runs above were cut off. 0.3.0 was not run again.
