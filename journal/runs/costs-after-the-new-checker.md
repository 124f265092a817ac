# Costs after the new checker

Release builds of 0.3.0 (`64719e0`) and of 0.4.0 took turns on one otherwise idle virtual machine with 32 cores (AMD EPYC) and 128 GiB, on a RAM disk.
Nodes, gateway and client shared those cores. Each seed ran once on each build. No answer was wrong. A dash is a figure that 0.3.0 does not print.

## Incidents, at `60fec71c`

```sh
inquest lab bench incident --nodes 64 --rate 2000 --liars 5 --window-s 20 --qps 4 --seconds 20 --seed 7201
inquest lab bench incident --nodes 300 --rate 100 --liars 5 --window-s 20 --qps 1 --seconds 30 --seed 7202
inquest lab up --nodes 64 --rate 2000 --liars 5 --seed 7203
inquest lab bench incident --rate 2000 --incidents i.json --window-s 20 --qps 4 --seconds 20 --seed 7203
inquest lab bench incident --rate 2000 --incidents i.json --window-s 20 --qps 50 --seconds 10 --seed 7203
```

| nodes, seed | build | questions | p50 ms | p99 ms | gateway, client, nodes: CPU ms a question | verified + lead, % | partial, % | vertices: median, most | median kB | events a node a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 64, 7201 | 0.3.0 | 80 | 254 | 992 | 485, –, – | 100 + 0 | – | 77, 2,681 | 550 | 1,960 |
| | 0.4.0 | 80 | 57 | 298 | 58, 55, 29 | 100 + 0 | 16.3 | 22, 184 | 296 | 1,964 |
| 64, 7203 | 0.3.0 | 80 | 282 | 2,352 | 529, –, – | 100 + 0 | – | 53, 1,346 | 1,014 | 2,021 |
| | 0.4.0 | 80 | 64 | **8,933** | 160, 71, 33 | 100 + 0 | 12.5 | 25, 235 | 419 | 1,868 |
| | 0.4.0, 50 a second | 500 | 49 | **6,173** | 120, 76, 10 | 100 + 0 | 19.2 | 28, 1,533 | 55 | 2,011 |
| 300, 7202 | 0.3.0 | 30 | 1,593 | 11,544 | 4,109, –, – | 93.3 + 6.7 | – | 67, 16,182 | 3,159 | 75 |
| | 0.4.0 | 30 | 174 | 2,325 | 353, 189, 231 | 90 + 10 | 26.7 | 43, 413 | 843 | 86 |

`any_answer_p99_ms` equals the p99 in every run. `neither_percent` was 0, and so was `limited_percent` of 0.4.0.

- The median wait fell four- to ninefold. The tail did not fall everywhere: with seed 7203 it is nearly four times as long. That was not traced.
- Of 30 or 80 questions, the p99 is the worst. Three seeds say little about it.
- The run at 50 a second came second on its cluster, so the nodes' caches were warm. 0.3.0 did not run it.
- Each build ran its own benchmark, so one seed need not give the same questions. The answers of 0.4.0 are smaller.

## One wide answer, at `665ef67c`

```sh
inquest lab bench wide --nodes 64 --rate 200 --liars 5 --repeats 2 --seed 7101   # and 7102, 7103
```

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The faster of two waits, ms | 3,971, 3,624, 4,108 | 1,096, 909, 907 |
| The slower, ms | 4,520, 3,833, 4,258 | 1,171, 958, 1,015 |
| MB moved (`bytes_median`) | 9.19, 9.30, 8.81 | 4.03, 4.27, 4.29 |
| Offline check, ms | 2,846, 2,057, 2,278 | 561, 466, 529 |
| Saved answer, MB | 20.7, 20.5, 20.6 | 21.1, 20.8, 21.0 |
| Events a node a second | 230, 206, 251 | 230, 227, 254 |

Every answer had about 49,700 vertices and was verified. None of 0.4.0 was partial or limited.

## Recording, at `60fec71c`

```sh
inquest lab bench record --nodes 8 --rate 20000 --seconds 20 --seed 7103   # and 7102
```

| | 0.3.0 | 0.4.0 |
|---|---|---|
| CPU µs an event | 7.31, 8.39 | **9.92, 9.61** |
| Disk bytes an event, one copy | 12.2, 14.0 | 13.9, 14.1 |
| Disk bytes an event, all files | 48.1, 56.8 | 57.1, 59.5 |
| MB sent by a node a second | 0.88, 1.00 | 1.16, 1.27 |
| Mean memory of a node, MB | 130, 118 | 142, 128 |
| Confirmed write, p50 ms | 564, 620 | 30, 28 |
| Confirmed write, p99 ms | 966, 1,028 | 171, 70 |
| Horizon, p99 s | 1.94, 2.00 | 1.22, 1.24 |
| Events a node a second | 19,585, 19,114 | 19,479, 19,767 |

Writes are confirmed about twenty times sooner, on a disk whose syncs cost nothing. An event takes 36% and 15% more CPU, and a node sends about 30% more.
No confirmed event was lost. There are only two seeds. An earlier attempt, at `665ef67c`, gave no figures: its limit of 65 s cut off all three runs of both builds.
