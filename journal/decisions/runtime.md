# Threads, wakeups and the allocator

A node is three state machines, sockets and a disk. Recording has a budget of 2.5 µs an event, which is 50 ms of CPU a
second at 20,000 events, and thousands of nodes must fit on a few machines. So the runtime had to be cheap when idle,
and questions could not be allowed to delay a tick.

All figures are from release builds on a shared 32-core machine whose load average was between 35 and 110, so absolute
times are high and only side-by-side pairs should be compared. Per-thread CPU is from `/proc/PID/task/*/schedstat`.

## The shape

Each machine has its own thread, because each blocks on its own syncs, and a witness's replay of a block takes longer
than a tick. One more thread runs every connection. A tick's sends cross to it as one batch, so they cost one wakeup.
It routes by one leading byte and never decodes, so a hostile message costs only the thread that it is meant for, and
queues count real bytes. A process has 7 threads at rest.

| one node, ms of CPU a second | network | owner | witness | notary | wakeups a second | memory |
|---|---|---|---|---|---|---|
| idle, 64 nodes | 1.5 | 1.0 | 0.8 | 1.1 | 48 | 15 MB |
| standard load, 16 nodes | 31 | 109 | 155 | 1.6 | 489 | 178 MB |

The lab's load generator runs on the network thread, and is in its figure. In a profile of the loaded cluster the
network thread took 10% of the samples, half of that in the kernel. The rest was mostly the engine, run once by the
owner and once by each of three witnesses.

## Tried and dropped

Each pair ran at the same time, as two clusters of 12 nodes with one seed, at 15,000 to 16,000 events a node a second.

| change | CPU, ms a second | other | verdict |
|---|---|---|---|
| A busy owner sleeps up to 12 ms between rounds (commit `be0ebd8`) | 251.7 without, 251.8 with | the owner's wakeups fell from 194 to 152 a second | dropped |
| mimalloc as the global allocator | 239.1 without, 234.1 with | memory rose from 167 to 206 MB | dropped |

I expected wakeups to be a large share of the owner's time, since each of its peers sends on its own tick. They were
not. The test may understate the gain on a quiet machine, because on a crowded one the scheduler already makes messages
gather. It did: [rounds](recording-cost.md#rounds) came back later. The allocator saved 2% for 23% more memory, and memory was already over its target. It came back later
for the asker, as [recording-cost.md](recording-cost.md) tells.

## Serving

The first version had two serving threads. Two long reads then hold up every short one, and a gateway's calls all come
on one connection, so taking turns by connection does not help. Now a thread that takes a call leaves another waiting,
up to six, and the kernel shares the cores between them. Those after the second run at nice 5, so that they yield to the
recorder. This was reasoned, not measured against the fixed pair.

## 30 ms in every process

An idle node had used 90 ms of CPU on its main thread by the time it listened. A profile of `inquest keygen` was mostly
Keccak: aws-lc seeds its random generator from CPU jitter, and tests that source at first use. Building it with
`AWS_LC_SYS_NO_JITTER_ENTROPY=1` seeds it from the operating system instead, and took `keygen` from 36 to 6.5 ms of CPU
(mean of 40 runs). Every cold question pays the same cost. The setting is in `.cargo/config.toml`, which
`cargo install --git` does not read; such a build is correct but slower to start.
