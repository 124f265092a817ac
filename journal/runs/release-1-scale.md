# Scale

The largest fleet that has run is **2,400 processes on 240 machines, with 120 liars and 397 notaries**. It recorded 47.7
million events a second over eleven minutes that took in a power cut and a partition. None of 14,989 answers was wrong,
and the four zeros held. No run on 1,000 machines was made.

At that size `wide`, `absent` and the horizon meet their targets. At 50 a second `everyday` misses its p99 by four times in
process, and by 14 through a gateway. `deep` at 20 ms misses by 60%, and 50 `wide` at once by nine times. Recording takes
two and a half times the CPU target, and over twice the disk. Every figure is from one run, and machines of one kind differ
in speed by up to a factor of 2.

## Hardware and load

| nodes | machines | liars | notaries | least round trip | commit |
|---|---|---|---|---|---|
| 60 | 10 of 4 cores | 3 | 13 | 1 ms | `e6ae123` |
| 2,400 | 240 of 5 to 8 cores, 1,454 in all; busier shares had more | 120 | 397 | 2 ms | `8f81339` |

All were AMD EPYC virtual machines with 4 GiB a core, joined by tunnels that use the machines' own cores. Each asker and the
gateway had a machine of 8 cores. "20 ms" is an asker in another site, with that round trip to every node.

The load was the standard one, at 20,000 events a node a second over 10,000 prefixes. The benchmarks' own prefixes added
about 3,900 more by the end. Two things about the lab are kinder than they might be:

- Hubs are scattered through the roster at random, so few of them witness one another.
- Where several liars forge costs, each understates them by 1. With offers of 0, path-vector routing itself need not converge.

## Recording

| | 60 | 2,400, first minute | tenth minute | during the partition | target |
|---|---|---|---|---|---|
| events a second | 1.21 M | 51.3 M | 47.2 M | 69.4 M | 48 M at 2,400 |
| CPU for an event | 8.0 µs | 9.9 µs | 10.6 µs | 9.9 µs | 2.5 µs at 64, 4 µs at 2,400 |
| the machines' CPU, tunnels included: median, busiest | 32%, 43% | 45%, 77% | 45%, 90% | 64%, 98% | |
| disk for an event, one copy | 15.8 B | 17.5 B | 17.9 B | 19.4 B | 8 B |
| disk for an event, all | 64 B | 71 B | 72 B | 89 B | 32 B |
| a mean node sends | 1.3 MB/s | 1.9 MB/s | 1.8 MB/s | 3.1 MB/s | 1 MB/s |
| memory: mean, most | 136, 190 MB | 168, 461 MB | 287, 669 MB | 268, 737 MB | 150 MB |
| horizon: p99, worst | 2.0, 2.1 s | 2.7, 2.8 s | 3.7, 3.8 s | 4.6, 4.7 s | 5, 10 s |
| delay of a message: p50, p99 | 25, 62 ms | 27, 80 ms | 28, 88 ms | | p99 60 ms |
| confirmed write: p50, p99 | 14, 103 ms | 20, 206 ms | 20, 115 ms | | p99 150 ms |

The machines' CPU is their own count. Measured from outside at the end of the large run, it was 56% at the median. The
worst horizon of that whole run was 5.0 s. Of a mean node's 287 MB, its own state was 15, its replays of other logs 68 and
its page cache 25. The rest is not accounted for.

## Questions

"Verified" is the share of answers that verified the planted cause. The rest ended at a liar, or were about a route that a
liar had diverted. [benchmarks.md](../../docs/lab.md#benchmarks) defines the workloads.

### `everyday`

At 2,400 nodes the median answer had about 45 vertices, one in ten had about 290 or more, and the largest had 512. It read
about 100 logs and at most 629, and moved 0.7 MB in 8 round trips. Liars kept about 2% of the planted changes from
happening, and those were not asked about. At 60 nodes up to three answers in 1,000 were larger, with about 1,035 vertices.

| nodes | how | a second | questions | p50 | p99 | verified | target |
|---|---|---|---|---|---|---|---|
| 60 | warm | 50 | 1,000 | 20 ms | 98 ms | 99.2% | |
| | warm, 20 ms | 50 | 1,000 | 118 ms | 454 ms | 98.7% | |
| | gateway | 50 | 1,000 | 48 ms | 173 ms | 99.3% | 25, 250 ms |
| | gateway | 200 | 2,000 | 106 ms | 4.7 s | 99.5% | |
| | cold | 10 | 200 | 91 ms | 280 ms | 97.0% | p99 500 ms |
| | warm, as a machine loses power in a burst | 50 | 1,000 | 23 ms | 98 ms | 98.9% | p99 1 s |
| 2,400 | warm | 10 | 300 | 69 ms | 321 ms | 97.0% | |
| | warm | 50 | 1,000 | 195 ms | 960 ms | 98.3% | |
| | the same in the ninth minute | 50 | 1,000 | 317 ms | 1.6 s | 97.1% | |
| | warm, 20 ms | 50 | 1,000 | 284 ms | 1.1 s | 96.2% | |
| | gateway | 10 | 300 | 134 ms | 456 ms | 96.7% | |
| | gateway | 25 | 500 | 116 ms | 456 ms | 98.6% | |
| | gateway | 50 | 1,000 | 403 ms | 3.4 s | 98.5% | 25, 250 ms |
| | cold | 5 | 150 | 244 ms | 862 ms | 96.0% | p99 500 ms |
| | warm, as five machines lose power in a burst | 50 | 1,500 | 232 ms | 1.1 s | 97.7% | p99 1 s |
| | warm, during the partition | 50 | 3,250 | 241 ms | 1.1 s | 97.2% | |
| | warm, beside 50 `wide` at once | 50 | 4,415 | 1.8 s | 66 s | 96.9% | 25, 250 ms |

Through a gateway, the wait includes the client's own check on another machine. At 2,400 nodes an 8-core gateway held a
p99 of 250 ms at none of these rates, against a target of 1,000 a second.

### Large answers

These are for 2,400 nodes, with nothing cached. Every answer verified its cause.

| workload | round trip | asked | p50 | worst | target | answer |
|---|---|---|---|---|---|---|
| `wide` | natural | 5 | 0.47 s | 0.71 s | 1 s, 25 MB | 48,007 vertices on 311 nodes, 17 MB |
| | 20 ms | 5 | 0.60 s | 0.64 s | | 18 MB |
| | natural, during the partition | 3 | 0.63 s | 0.75 s | | 17 MB |
| | natural, 50 at once beside `everyday` | 50 | 84 s | 88 s | 10 s | The asking process grew to 21 GB. |
| `deep` | 20 ms | 3 | 2.2 s | 3.2 s | 2 s, 50 trips | 49,991 vertices, 24 round trips, 51 MB |
| | natural, while the load was at half its rate | 2 | 1.4 s | 1.7 s | | 53 MB |
| `absent` | natural | 3 | 1.4 s | 1.5 s | 2 s | 43,160 vertices on 2,400 nodes, 61 MB |
| | 20 ms, from another machine | 3 | 0.87 s | 0.89 s | | 59 MB |

The jobs of `wide` and `deep` ran under the load, so their records share pages with other events. The offline check of a
saved `wide` answer took 0.27 to 0.48 s, against a target of 0.25 s.

## Failures at 2,400 nodes

| what | result |
|---|---|
| The power of 5 machines (50 nodes) was cut in a burst. Their data was moved to a larger disk, and they were started 14 to 17 s after the cut. | Half of the nodes confirmed a write within 6 s of the start, and all within 14 s. |
| 24 machines (240 nodes) were cut off for 60 s. | Sealing went on. Those nodes were overdue, and for a moment 95 others. They confirmed no write meanwhile. Nobody was overdue 20 s after the end. |
| Reset links sent their tables again. | The fleet recorded up to 80 million events a second for half a minute. The load then fell to 25 million, and took two minutes to come back. |

| promise | count | over |
|---|---|---|
| fabricated causes verified | 0 | all 14,989 answers |
| correct nodes called liars | 0 | the same, and the 72 nodes that `status` named |
| confirmed events lost | 0 | 2,505 writes at the nodes that lost power, 1,593 at those cut off, and 250 probes |
| touched contradictions unnamed | 0 | all 14,989 answers |

With no question asked, `status` named 56 liars within the first 4 s of load.

## What grows with the fleet

| | 60 | 2,400 |
|---|---|---|
| a mean node: CPU, connections | 16% of a core, 47 | 19%, 43 |
| a mean notary | 17%, 66 | 28%, 677 |
| an idle gateway | 0.4%, 64 | 6.7%, 2,404 |
| a gateway's CPU for an everyday question | 27 ms | 68 to 83 ms |

Connections are open sockets in the first minute. [seal.md](parts.md#the-seal) has the CPU, bytes, peers and delay of sealing
alone, simulated for 20 to 4,800 nodes. That simulation did not finish at 10,000 nodes: it was stopped at 44 GB of memory.

## What limits the next size

- **The asker's CPU.** Everyday trails run through hubs, and each step confronts the peers of its node. So 45 vertices take
  100 logs, and 50 questions a second keep five of a gateway's eight cores busy, its tunnel included. Once an asker is
  saturated, some small questions wait as long as the large ones.
- **Overload feeds itself.** A hub that falls a hold time behind has its links reset, and each reset sends a whole table
  again. A fleet with no CPU to spare did not recover until its load was stopped. This one used 45%.
- **Notaries.** Each checks every head, and the leader would need a whole core near 8,000 nodes.

## Running it

On each machine, with one name a line in `hosts`:

```
inquest lab up --hosts hosts --host NAME --nodes 2400 --seed 228981601 --liars 5 --prefixes 10000
```

On each machine that asks, run the same without `--host`, and then:

```
inquest lab rate 20000                                    # on one of them
inquest lab bench wide
inquest lab bench everyday --gateway http://GATEWAY:7878  # with INQUEST_TOKEN set
```

The fleet is up within 10 s, and the load takes 100 s to reach its rate. Planting takes about 75 s for `everyday`, so give
several benchmarks a `--start` each. A machine of ten nodes writes about 14 MB/s. After a power cut, run
`inquest lab start --all`.
