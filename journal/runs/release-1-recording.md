# Recording figures

What it costs a node to record, with its work as a witness and a notary. [Benchmarks](../../docs/lab.md#benchmarks) defines each figure, and
[scale](release-1-scale.md#recording) has them for 2,400 nodes. All are release builds over loopback, with syncs, TLS and every check on.

| machine | |
|---|---|
| quiet | a 32-vCPU AMD EPYC virtual machine that ran nothing else |
| shared | a 32-core Xeon virtual machine, at a load average of 40 to 80 unless it says otherwise |

## The standard load

`inquest lab bench record --seed S` on the quiet machine: 64 nodes, 3 liars, seeds 801 to 803. Commit `d90015e` and tag
`baseline` took turns.

| | target | now | `baseline` | verdict |
|---|---|---|---|---|
| events a node a second | 20,000 | 19,681, 19,728, 20,028 | 20,183, 20,185, 19,745 | |
| CPU, µs an event | 2.5 | 10.1, 9.7, 9.1 | 16.2, 17.8, 15.2 | **missed** fourfold |
| CPU, % of a core | 5 | 20, 19, 18 | 33, 36, 30 | **missed** |
| bytes an event, one copy | 8 | 15.1, 15.4, 15.1 | 15.9, 14.9, 15.2 | **missed** |
| bytes an event, all files | 32 | 61, 62, 60 | 63, 59, 61 | **missed** |
| sent, MB/s | 1 | 1.21, 1.24, 1.22 | 1.27, 1.21, 1.20 | **missed** |
| memory of a mean node, MB | 150 | 135, 134, 129 | 213, 196, 199 | met |
| memory of the largest, MB | | 240, 222, 233 | 469, 402, 465 | |
| message delay p99, ms | 60 | 65, 53, 56 | 164, 202, 69 | met in two runs |
| confirmed write p99, ms | 150 | 245, 185, 63 | 454, 816, 354 | **missed** in two runs |
| horizon p99, s | 5 | 2.3, 2.1, 2.1 | 2.7, 2.6, 2.4 | met |

Since that commit, two witnesses replay a log where three did, and a drawn node replays it once more. In fleets of 28 that ran side by
side, CPU went from 12.3 to 12.1 µs an event, and a node sent 1.40 MB/s in place of 1.14. See [the journal](../decisions/drawn-replays.md).

A liar that floods its peers with fetches, which they answer up to [a limit](../../docs/limits.md#storage-and-witnesses), raised the
mean sent to 2.8 MB/s in another run.

| miss | bottleneck |
|---|---|
| CPU | No one part. In a profile of 14 nodes at `e6ae123`, three replays take 32% of a node's time, its own log 45%, and the network 18%. Across those, four engines have 26%, the kernel 18% and signatures 9%. A node handles about 150 batches a second whatever they hold, and each needs a signature, four checks and a waking. See [the journal](../decisions/recording-cost.md). |
| disk | Every copy stores derivations and an index, in pages small enough to serve as proofs. [Inputs alone](../decisions/stored-derivations.md) would take 5.5 bytes, and a second to read a record. |
| network | Three copies of the log are about three quarters of what a node sends. |
| confirmed write | Not traced. A run makes 100 writes, so its p99 is nearly its worst. The median is 19 to 21 ms. |

## Restart

`inquest lab bench recover --nodes 12 --rate 20000 --liars 0 --repeats 3 --seed S`, with seeds 1 to 3. Commit `ddad6d9` and
tag `baseline` ran at once on the shared machine.

| seconds until the node records | target | now | `baseline` |
|---|---|---|---|
| median | | 0.87, 0.92, 0.88 | 1.45, 1.06, 1.94 |
| worst | 3, and one seal | 1.39, 0.98, 1.98 | 1.46, 1.57, 2.20 |

No confirmed event was lost. The time does not grow with [the length of the log](parts.md#old-history).

With a million prefixes, after two flaps, a node recorded again in **10.4 s** against a target of 20 (`flap` below, one run).
A restart reads the last snapshot and all later records once, and rebuilds the index and the engine on two threads.

## Recovery

260 nodes, 13 of them liars, on 20 virtual machines of 4 cores with a round trip of 2 ms. The load was 12,000 to 13,000 events a
node a second, which took 81 to 88% of the CPU; three slower machines were always full. Four questions a second were asked
throughout. One run, of `b07eef3` with links kept through pauses. The target is 60 s, with at most 6 copies of a log.

| after | until no correct node was overdue | most copies of a log, with its owner's | verdict |
|---|---|---|---|
| all nodes were paused for 10 s | 4 s | 4 | met |
| a tenth of the machines were cut off for 60 s | 28 s | 7 of one log for a minute, otherwise 6 | **missed** by that copy |
| three times the load was asked for 60 s, which filled the CPU | 4 s, and for good after 15 s | 5 | met |
| every disk was full for 60 s | 58 s, and for good after 68 s | 6 | **missed** narrowly |

- After the partition and the full disks, links that had expired sent their tables again, and the CPU was full for over a minute.
- Up to three nodes at a time were overdue for another minute after the partition, while replays ran at niceness 10. They run at
  19 now, as they did in the last two rows. Between faults, one node was overdue for a second or two now and then.
- Of 1,427 questions about one past instant, all got a complete answer with the same digest but for 14, which were asked while
  all nodes were paused. Outside the pause the slowest took 2.7 s, from a cold command line, and the horizon was at most 6.4 s behind.

The load generator gives way when its node is behind, so less than three times the load was recorded.

## Awkward shapes

`tools/shapes.py target/release/inquest SHAPE SIZE` at `20f7f88`, on the quiet machine, one run each. Figures are for the node
in question. No run named a fault.

| shape | events a second | CPU | memory | |
|---|---|---|---|---|
| `idle 64` | 0 | 0.6% of a core | 20 MB | |
| `most 16` | 1,127,000 | 1.5 µs an event | 237 MB | **Meets** 1 million. Nearly all events are sends, and the logs that the node witnesses are small. |
| `most 600` | 477,000 | 2.8 µs an event | 1.4 GB | A hub of 600 peers, given all that it takes. |
| `hub 600` | 580 | 15% | 59 MB | The same hub, nearly idle: this is the cost of its links. |
| `coordinator 600` | 13,000 | 16% | 62 MB | 12,000 tasks were done in 4.0 s. |
| `coordinator 1200` | 12,200 | 19% | 95 MB | 24,000 tasks took 19 s, and 7 links in the fleet were reset. No other run reset one. |
| `flap 1000000` | 3 million in all | 7 to 9 s | 1.7 GB, 2.5 GB at the peak | Confirmed after 5.3 s going down, and 7.6 s coming up. |
| `overload 60000` | 58,000 | 4.3 µs an event | 153 MB, 213 MB at the peak | 12 nodes on 3 cores, for 50 s. No row was overdue at its end. |

- `coordinator 2400` did not finish in 170 s: 2,401 processes were too many for 32 cores.
  [Link pacing](../decisions/link-protocol.md) holds any node to about 4,000 batches a second.
- A flap holds up the node's own ticks for seconds, because a step is never split.
- Under overload the replays fall behind, so a lie takes longer than 10 s to be proven. They were 70 blocks behind 17 s after the
  load fell back, and had caught up by 51 s. `inquest_unreplayed_blocks` shows this.
- Bursts at three times the rate are part of the standard load, one second in ten.

## Memory over time

Five nodes at 20,000 events a second for an hour, at `bd8db23`, on the shared machine with their data in `/dev/shm`. The
load average went up to 1,000 meanwhile, and nobody asked questions.

| minute | 2 | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| mean resident size, MB | 104 | 115 | 115 | 118 | 118 | 117 | 118 | 117 |

They recorded 357 million events, and none had more than 31 files open. Questions add up to 24 MiB of cached pages.

## Sizing

These are **extrapolations**, in proportion to time, from [the run of 2,400 nodes](release-1-scale.md#recording) in its tenth minute.
A fleet of 64 needs about two thirds of the network, half of the memory, and an eighth less disk.

| at 20,000 events a node a second | a mean node | 2,400 nodes |
|---|---|---|
| CPU, at 10.6 µs an event | 0.21 cores; allow 1 for bursts, and 2 for a hub | 510 cores |
| memory | 290 MB; allow 750 for a hub or an overload | 690 GB |
| sent | 1.8 MB/s | 4.3 GB/s |
| disk a day, at 72 bytes an event | 124 GB, a quarter of it the node's own log | 300 TB |
| disk for 30 days | 3.7 TB | 9.0 PB |
| disk as kept by default: 38 days, with the lookback | 4.7 TB | 11.3 PB |
