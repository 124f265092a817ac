# Costs of 0.4.0 against 0.3.0

Release builds of 0.3.0 (`64719e0`) and of 0.4.0 took turns on an otherwise idle virtual machine with 32 cores (AMD EPYC) and 128 GiB, on a RAM disk.
Nodes, gateway and client shared those cores. Each seed ran once on each build. A dash is a figure that was not printed.

## Recording, at `a4dab09b`

```sh
inquest lab bench record --nodes 8 --rate 20000 --seconds 12 --seed 8411   # and 8412, 8413
```

| | 0.3.0 | 0.4.0 |
|---|---|---|
| CPU µs an event | 8.28, 7.72, 8.08 | **9.67, 9.60, 9.15** |
| Disk bytes an event, one copy | 12.3, 13.1, 12.4 | 12.0, 12.3, 11.9 |
| Disk bytes an event, all files | 49.8, 53.4, 51.3 | 48.5, 49.6, 47.5 |
| Disk bytes an event, one cold copy | – | 3.49, 3.51, 3.76 |
| Disk bytes an event over 30 days | – | 23.7, 24.3, 24.1 |
| Compaction, CPU µs an event | – | 4.44, 4.75, 4.39 |
| Rebuilding, CPU µs an event | – | 1.30, 1.37, 1.29 |
| MB sent by a node a second | 0.92, 0.98, 0.98 | **1.13, 1.10**, 0.87 |
| Mean memory of a node, MB | 115, 112, 125 | **136, 135, 144** |
| Confirmed write, p50 ms | 579, 591, 603 | 32, 31, 26 |
| Confirmed write, p99 ms | 982, 992, 1,005 | 80, 69, 73 |
| Horizon, p99 s | 1.93, 1.98, 1.98 | 1.23, 1.20, 1.22 |
| Events a node a second | 20,246, 19,608, 20,896 | 21,404, 19,653, 18,266 |

Writes are confirmed about twenty times sooner, on a disk whose syncs cost nothing. An event takes 13% to 24% more CPU. No confirmed event was lost.

## Incidents at full load, at `a4dab09b`

```sh
inquest lab bench incident --nodes 64 --rate 20000 --liars 5 --window-s 20 --qps 50 --seconds 20 --seed 8411   # and 8412, 8413
```

| seed | p50 ms | p99 ms | gateway, client, nodes: CPU ms a question | verified + lead, % | partial, limited, % | vertices: median, most | median round trips, kB | events a node a second |
|---|---|---|---|---|---|---|---|---|
| 8411 | 48 | 474 | 27, 44, 22 | 98.4 + 1.6 | 19.2, 0.1 | 15, 175 | 0, 0 | 19,614 |
| 8412 | 37 | 414 | 26, 34, 13 | 96.6 + 3.4 | 25.0, 0 | 14, 310 | 0, 0 | 19,777 |
| 8413 | 31 | 213 | 23, 37, 11 | 99.6 + 0.4 | 18.5, 0 | 17, 177 | 1, 8.5 | 18,350 |

Only 0.4.0 ran this. Of 1,000 questions a run, none was wrong or unanswered. `any_answer_p99_ms` equals the p99, and `neither_percent` was 0.

- In two runs the median question needed no round trip, so these are waits with a warm gateway.
- The host was shared: the cores waited for it 446, 35 and 2 s in all, so the first run is the noisiest.

## 300 nodes, at `589e8658`

```sh
inquest lab up --nodes 300 --rate 100 --liars 5 --seed 8421   # then again, with every seed one higher
inquest lab bench incident --incidents i.json --window-s 20 --qps 1 --seconds 20 --seed 8421
inquest lab bench incident --incidents i.json --window-s 20 --qps 50 --seconds 20 --seed 8431   # from here on, 0.4.0 only
inquest lab bench absent --repeats 2 --seed 8441
inquest lab bench wide --repeats 2 --seed 8451
inquest lab bench deep --repeats 2 --seed 8461
inquest lab down
```

| workload, seed | build | questions | wrong | p50 ms | p99 ms | gateway, client, nodes: CPU ms a question | verified, lead, neither, % | partial, % | median vertices, round trips, kB | events a node a second |
|---|---|---|---|---|---|---|---|---|---|---|
| incident, 8421 | 0.3.0 | 20 | 0 | 1,226 | 11,965 | 2,732, –, – | 95, 5, 0 | – | 28, 14, 2,507 | 39 |
| | 0.4.0 | 20 | 0 | 58 | 243 | 130, 69, 120 | 100, 0, 0 | 30 | 31, 4, 338 | 51 |
| incident, 8422 | 0.3.0 | 20 | 0 | 2,592 | 5,357 | 3,610, –, – | 70, 30, 0 | – | 145, 19, 4,555 | 97 |
| | 0.4.0 | 20 | 0 | 99 | 369 | 172, 90, 138 | 100, 0, 0 | **80** | 22, 6, 839 | 69 |
| 50 a second, 8431 | 0.4.0 | 1,000 | **1** | 51 | 842 | 56, 58, 16 | 99.0, 0.9, 0.1 | 22.3 | 29, 2, 65 | 112 |
| 50 a second, 8432 | 0.4.0 | 1,000 | 0 | 49 | 507 | 59, 59, 15 | 95.5, 4.3, 0.2 | **51.8** | 25, 3, 82 | 86 |
| absent, 8441 | 0.4.0 | 2 | 0 | 19 | 20 | – | 0, 0, **100** | **100** | 2, 2, 56 | 55 |
| absent, 8442 | 0.4.0 | 2 | 0 | 21 | 24 | – | 0, 0, **100** | **100** | 2, 2, 321 | 159 |
| wide, 8451 | 0.4.0 | 2 | 0 | 1,818 | 1,832 | – | 100, 0, 0 | 0 | 49,763, 17, 16,035 | 94 |
| wide, 8452 | 0.4.0 | 2 | 0 | 1,874 | 1,967 | – | 100, 0, 0 | 0 | 49,271, 14, 15,217 | 110 |

In these runs nothing was unanswered, and no answer of 0.4.0 was limited. `any_answer_p99_ms` equals the p99, except with seed 8431, where it is 804.
The offline check took 21 and 13 ms for `absent`, and 905 and 615 ms for `wide`. Of 2 or 20 questions, the p99 is the worst.

- **One answer was judged wrong**, with seed 8431 on cluster 8421. It was not traced, and the answer was not kept:
  `wrong: no verified root cause is like Mark { node: "r-47", kind: Retract, tuple: "deny(r-4, 253.205.199.0/28)" }`
- **`deep` gave no figures.** Its limit of 35 s, planting included, cut off both runs (8461, 8462) while they were asking.
- **Every `absent` answer was partial**, with neither a cause nor a lead, and the median had two vertices. Its 20 ms is not the cost of covering the fleet.
- A third seed, 8423, gave no figures for lack of time: the benchmark of 0.3.0 was stopped after 13 s, and 0.4.0 did not start.
- The runs at 50 a second came second on their clusters, so the nodes' caches were warm.
- Each build ran its own benchmark, so one seed need not give the same questions. The measured load was 39 to 159 events a node a second, of 100 asked for.
