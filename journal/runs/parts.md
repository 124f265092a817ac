# Runs of single parts

These reports were in the manual up to release 0.1.0 and shortly after. [Figures](../../docs/figures.md) has the current ones.

## The history checker

### Real machines

16 VMs of 3 AMD EPYC cores, and two of 6 for the clients. Two clusters shared them and their faults. The main one had 80
nodes at 2,000 events a second, and four liars with three kinds of lie each. The other had 32 nodes at 500, one liar and
120 s of retention. Checks are those of `59e3b64`.

| | main, `10bac98` | short retention, `10bac98` | main, `314bdf2` |
|---|---|---|---|
| minutes, from the first fault to the last | 30.3 | 30.3 | 6.6 |
| events sealed | 557 million | 40 million | 121 million |
| confirmed writes, and those lost | 16,932; 0 | 9,303; 0 | 3,747; 0 |
| answers (partial; through a gateway) | 18,819 (3,945; 9,476) | 15,782 (3,486; 7,876) | 5,070 (1,407; 2,538) |
| complete answers asked again, and those changed | 5,198; 0 | 2,587; 0 | 1,239; 0 |
| audits; saved files, which all checked | 1,813; 6,203 | 775; 4,677 | 519; 1,665 |
| refused as expired | 0 | 2,860 | 0 |
| correct nodes called liars | 0 | 0 | 0 |
| horizon behind now with a quorum: median, worst | 1.5 s, 5.1 s | 0.6 s, 3.7 s | 1.5 s, 4.4 s |
| horizon back after a quorum returns, worst | 2.4 s | 2.2 s | 1.3 s |
| checks passed, of 32 | 31 | 31 | 32 |

The failed check was `gaps_fill_after_healing`:

- In the main cluster, 61 answers had a permanent gap at a backdating liar, and did not name it. `314bdf2` fixes that. It
  has had only the shorter run, with the same seed and liars.
- In the other, one `why` about the present, asked 2 s after `roster retire`, was partial. A correct node's row had stood
  still for 3.5 s. The gap was listed, and filled later. This is open.

| faults in the 30 minutes | |
|---|---|
| power losses | 11: three of all machines, two of four machines, and one on the small side of a partition |
| partitions | 7: three minorities, two even, one three-way, one one-way |
| machines | Two replaced. One gone for good, after which the three that witnessed its logs each lost their disks |
| disks, of a whole machine | Three emptied, one rolled back by 12 minutes, one full, one slow; flipped bits in two |
| clocks | Twice five machines, off by 2 s, a minute or an hour, with power losses meanwhile |
| processes | A machine paused for 25 s; a twin on another machine |
| roster | New rules, an operator, a node added, three keys rotated (one a liar's), a quarantine with readmission, a liar barred, five nodes retired |

The shorter run had each kind but the slow disk and the three-way partition. The second cluster passed all 32 checks in it too, but
was too young for its files to expire.

Not run on real machines: more than 80 nodes or 2,000 events a second under faults, `roster move`, a failed sync, packet loss,
and a twin that clients can reach. No liar in these runs withheld its log.

### One machine

`10bac98`, 20 nodes on a shared 32-core VM, seeds 61 to 63, five minutes of all faults each: 3,745 confirmed writes and none
lost, 5,332 answers, and every check passed.

[The journal](../decisions/history-checker.md) lists all that was found.

## Lies on real processes

```
inquest lab bench lies --seconds 4 --placement hubs --lie false-send,hide-better,stonewall,equivocate,erase-log
```

This starts 100 nodes under a light load, makes five of them lie, and watches `status`. Then it asks each
question twice, half of them at liars and their peers, and checks saved answers and evidence offline. It exits 1 if
one of the [four counts](../../crates/lab/README.md#how-answers-are-judged) is not zero, or one of these:

| figure | counts |
|---|---|
| `files_rejected_offline` | Evidence, and up to 16 saved answers that name a liar, that do not check. |
| `questions_with_two_digests` | Questions whose two complete answers differ. |
| `questions_with_two_statuses` | Questions whose two complete answers give one vertex different statuses. |
| `replayable_lies_not_in_status` | Liars with a correct one among their first two witnesses that `status` did not list within 10 s of their first lie. |

One run for each placement, with the lies below, at commit `10bac98`. The nodes recorded 106 to 224 events a second each,
on a shared 32-core Xeon at a load of 90 to 240. All seven counts were zero, and all 1,200 answers were complete and
right. Evidence took at most 23 KB, and 8.5 ms to check.

"Touched" counts the answers, of 200, that showed a false record of that liar or named it. "Proven" counts
those that named it.

| placement | worst horizon | lie | told | touched | proven | in `status` after |
|---|---|---|---|---|---|---|
| `random` | 2.0 s | `rewrite-log` | 18 | 14 | 14 | |
| | | `false-receipt` | 633 | 38 | 38 | 0.2 s |
| | | `false-input` | 4 | 0 | 0 | |
| | | `drip` | 14 | 0 | 0 | |
| | | `backdate` | 3,220 | 8 | 8 | 0.2 s |
| `hubs` | 3.0 s | `false-send` | 5,412 | 88 | 88 | under 0.1 s |
| | | `hide-better` | 1,641 | 30 | 30 | 0.2 s |
| | | `stonewall` | 66 | 0 | 0 | |
| | | `equivocate` | 3,255 | 20 | 20 | |
| | | `erase-log` | 22 | 16 | 16 | |
| `ring` | 2.0 s | `suppress-send` | 1,293 | 0 | 0 | 0.2 s |
| | | `drop-acked` | 4,514 | 20 | 20 | 1.2 s |
| | | `withhold-acks` | 3,793 | 0 | 0 | |
| | | `false-cause` | 479 | 14 | 14 | 1.2 s |
| | | `withhold-log` | 129 | 0 | 0 | |
| `pairs` | 2.0 s | `false-snapshot` | 50 | 4 | 4 | 0.2 s |
| | | `random` | 1,292 | 22 | 22 | 0.2 s |
| | | `false-accusation` | 23 | 0 | 0 | |
| | | `flood` | 158 | 0 | 0 | |
| | | `stale-belief` | 65 | 0 | 0 | 0.1 s |
| `witnesses` | 2.0 s | `hide-better`, whose three witnesses lie | 1,137 | 16 | 16 | never |
| | | `stale-belief`, two liars | 101 | 2 | 2 | 1.2 s |
| | | `bad-witness` | 50 | 0 | 0 | |
| | | `stonewall` | 9 | 0 | 0 | |
| `notaries` | 3.6 s | `bad-notary`, five liars | 910 | 0 | 0 | 1.3 s |

## Evidence

40 nodes at 4,000 events a second each, with ten liars at once, on a shared 32-core Xeon at a load
of about 100. The time to check is the best of nine runs of `inquest check`, process start included
(`inquest --version` took 3.4 ms).

| lie | offence | in `status` after | file | check |
|---|---|---|---|---|
| `false-send` | `does-not-follow` | 2.5 s | 18 KB | 3.3 ms |
| `false-receipt` | `unbatched` | 2.2 s | 10 KB | 3.2 ms |
| `false-cause` | `does-not-follow` | 2.1 s | 17 KB | 3.4 ms |
| `stale-belief` | `inconsistent` | 2.3 s | 28 KB | 3.4 ms |
| `hide-better` | `inconsistent` | 1.6 s | 28 KB | 3.7 ms |
| `drop-acked` | `bad-batch` | 1.3 s | 6 KB | 3.0 ms |
| `suppress-send` | `inconsistent` | 1.9 s | 21 KB | 3.6 ms |
| `false-snapshot` | `unindexed` | 1.2 s | 12 KB | 3.3 ms |
| `backdate` | `misdated` | 1.6 s | 9 KB | 2.9 ms |
| `random` | `inconsistent` | 2.5 s | 24 KB | 3.3 ms |

Where `inconsistent` would take more than 32 pages, it shows only the record, its causes and one better
candidate. For a route at a hub that 600 peers offered at different times, that is 11 KB in place of 1.3 MB
(before base64). A rule that counts or negates still needs every tuple that it reads.

## The seal

```
cargo run --release -p inquest-seal --example scale -- NODES SECONDS [liars]
```

This runs the real reporters and notaries on a virtual network with round trips of 10 to 20 ms, one core and 1 Gbit/s for
each node, and logs with the peaks of 30 days. CPU is thread time on a shared 32-core Xeon that was busy with other work.
It leaves out sockets, TLS, decoding messages and disk waits. Runs cover 4 to 20 seals.

| nodes | 20 | 160 | 600 | 2,400 | 4,800 |
|---|---|---|---|---|---|
| notaries | 7 | 28 | 100 | 397 | 793 |
| first seal after a start | 120 ms | 160 ms | 240 ms | 420 ms | 560 ms |
| proposal to seal, median | 34 ms | 69 ms | 103 ms | 299 ms | 640 ms |
| horizon behind now, median | 1.6 s | 1.6 s | 1.8 s | 2.1 s | 2.4 s |
| CPU, mean of all nodes | 0.09% | 0.20% | 0.55% | 1.8% | 3.4% |
| CPU: node | 0.02% | 0.06% | 0.17% | 0.35% | 0.75% |
| CPU: notary | 0.22% | 0.86% | 2.4% | 8.8% | 17% |
| CPU: leader | 0.26% | 1.2% | 4.7% | 25% | 58% |
| sent: node | 1.2 kB/s | 1.2 kB/s | 1.2 kB/s | 1.3 kB/s | 1.3 kB/s |
| sent: notary | 6 kB/s | 31 kB/s | 131 kB/s | 477 kB/s | 972 kB/s |
| sent: leader | 42 kB/s | 0.5 MB/s | 1.8 MB/s | 8.4 MB/s | 24 MB/s |
| peers sent to: node | 3 | 3 | 3 | 3 | 3 |
| peers sent to: notary | 6 | 29 | 29 | 58 | 76 |
| peers sent to: leader | 16 | 46 | 120 | 421 | 814 |
| written by a notary | 4 kB/s | 38 kB/s | 143 kB/s | 421 kB/s | 827 kB/s |

Over a few minutes a notary talks to every other one, because it keeps reading their clocks.

With `2400 20 liars`, 120 notaries turn bad at once, the leader among them. In the next 20 s the horizon was 3.1 s behind at
the median and 4.8 s at worst, and no correct node's row was more than 6.2 s behind.

A notary's work grows with the fleet, and the leader's comes first to a whole core: near 8,000 nodes, by extrapolation.
A longer `seal_ms` and `block_ms` should lower it in proportion. No larger fleet than 4,800 has been run.

On 20 real processes on one machine, the horizon was back within 3 s of now 1.1 s after a lost quorum returned with one
notary wiped, and 0.3 to 0.6 s after a cold start of the whole fleet.

## Restarts and confirmed writes

[testing.md](../../tools/history/README.md) has the results of these failures on real machines, under load and with liars.

One run had 16 real processes on a shared 32-core VM (debug build), 2,000 events a node a second, for three minutes, with one node at a
time paused, or killed and started on its own disk, an empty one, a copy 3 s old, or one with ten flipped bits.
In 45 restarts, a node recorded again after 0.4 to 1.4 s, and 0.6 s at the median.

On 16 processes at 200 events a node a second (debug build, four cores), an urgent write was confirmed in 5 ms at the median
and 39 ms at the 99th percentile, of 300. After a witness was killed, the next two took 1.8 and 1.0 s.

[recording-figures.md](release-1-recording.md#restart) has the time to restart under load, and with a million prefixes.

These run the same failures in tests:

```
cargo test -p inquest-store                                    # power loss at each write, failed syncs, flipped bits
INQUEST_STORMS=0..300 cargo test -p inquest-proto --test copies  # owners and witnesses under random faults
cargo test -p inquest --test failures --test durability        # real processes
```

## The log

```
cargo run --release -p inquest-log --example pack
```

This runs 24 engines with 10,000 prefixes and jobs for 180 s of virtual time, and packs the 3.9 million events of a node
with 8 peers. Times are one thread's CPU time on a 32-core Xeon that was busy with other work; in another run they were
up to 1.5 times these. Sizes leave out the signed heads and the store's framing.

| disk | bytes an event |
|---|---|
| records, with peers' commitments | 8.84 |
| own runs | 2.64 |
| merged runs | 0.43 |
| snapshots | 1.58 |
| history tree, and branches above bundles | 0.08 |
| **all** | **13.56** |

| work | time |
|---|---|
| pack | 550 ns an event |
| a witness decodes a block and audits its index | 330 ns an event |
| resume a packer | 210 ms |
| the longest close of a block, with a snapshot | 70 ms |

| read, from unpacked bundles | time | proof, uncompressed and with no page shared |
|---|---|---|
| a record | 22 µs | 3.0 KB |
| the same after 30 days of blocks | | 4.4 KB |
| the version of a busy key | 12 µs | 3.8 KB |
| the version of a quiet key | 34 µs | 12 KB |
| one prefix at all peers | 60 µs | 16 KB |
| the last 10 changes of a quiet key | 93 µs | 23 KB |

Lookups of one job or prefix in other tables mostly read the same pages.

An idle block is about 560 bytes after 30 days.

A snapshot is written whole, at about 0.5 µs a live key: 0.5 s for a million keys and 4 s for 8 million. A node does that
[on a thread of its own](../decisions/link-protocol.md#overload). Its links stay up, but no later block is confirmed or sealed meanwhile.

## The store

Medians on a shared 32-core Xeon VM with ext4, at a load average near 45, with a warm page cache. Syncs varied between 0.2
and 2.5 ms with the other load.

```
cargo test --release -p inquest-store --test log_store measure -- --ignored --nocapture
```

| empty blocks in the log | append, with its sync | open the store, with one sync | read and check a page |
|---|---|---|---|
| 1,000 | 0.49 ms | 2.5 ms | 2.2 µs |
| 10,000 | 0.27 ms | 0.39 ms | 3.3 µs |
| 100,000 | 0.18 ms | 0.20 ms | 4.2 µs |

A journal tick of 16 KiB takes 0.14 ms.

## The engine

`cargo bench -p inquest-rules [WORKLOAD]` times the engine alone, on one thread. These are medians of
three runs at commit `70aa34f` on a 32-vCPU AMD EPYC virtual machine, which ran the seven workloads at
once and nothing else. Bytes are those allocated, spare capacity included.

| workload | what | ns an event | bytes a live key |
|---|---|---|---|
| `fleet` | 48 engines in turn, so with cold caches: 10,000 prefixes, and a fifth of the events from jobs | 479 | |
| `fleet-jobs` | the same with jobs alone | 464 | |
| `churn` | 8 peers, 10,000 prefixes | 301 | 66 |
| `hub` | 600 peers, 500 prefixes | 502 | 56 |
| `flap` | a link with a million prefixes goes down (3 million events) | 590 | 93 |
| | it comes back | 545 | 86 |
| `jobs` | a coordinator runs 50,000 tasks on 300 workers | 683 | 94 |
| | it resets and reopens all 300 links | 899 | 125 |

A checker spends 0.6 µs on re-running an event's rule, and 2.5 µs on evaluating its key afresh, not
counting the reading of logs (`check`). A step cannot be split, so the million-prefix link keeps the
engine alone busy for about 1.8 s, flush included.

Two habits make a program faster:

- **Give tables that are joined the same key columns, in the same order**, apart from a message's
  peer. All their rows for one key then lie together in memory, and one lookup finds them.
- **Keep paths out of keys, and do not join on them.** Otherwise the engine has to look up every path
  of more than three nodes among those that it holds. Comparing paths with `==` costs nothing extra.

## Fuzzing

```
cargo install --locked cargo-fuzz
fuzz/run log 300        # or message, request, response, page, rules, evidence, proof, file
```

Each target starts from valid inputs of a [simulated](../../crates/lab/README.md#the-simulator) cluster, and acts on whatever
decodes: it delivers the message, serves the request, or packs, signs and replays the records. It fails on
a panic, an overflow, one allocation over 256 MiB, or evidence against a correct node. `cargo test` feeds
each target 200 seeded mutations. Framing and TLS are not fuzzed.

At commit `a2b06b7`, two minutes of each target ran 11.5 million inputs in all and found nothing. The slowest,
`response`, ran 39,000.

## Old history

40 days of history at three lengths, on 6 nodes with no liars, and 500 questions each about 29 days ago and about the last
minute. Every answer verified its cause. The table predates today's everyday questions and page format. At `8f81339` the
first two lengths gave p99 ratios of 0.96 and 1.02, and old answers of 90 and 98 KB at the median. The third was not repeated.

```
inquest lab bench old --nodes 6 --liars 0 --seed 1 --rate 500 --seconds 10 --daily-s 5    # then 50 and 500
```

These are for `ddad6d9`, one run each, on a 32-core Xeon VM with ext4 at a load average under 3. The guest's page cache was
emptied, and the host's was not.

| `--daily-s` | 5 | 50 | 500 |
|---|---|---|---|
| events in the fleet, the live run included | 0.83 million | 1.36 million | 6.85 million |
| old: wait, p50 and p99 | 12 and 28 ms | 13 and 28 ms | 14 and 34 ms |
| recent: wait, p50 and p99 | 14 and 30 ms | 13 and 30 ms | 14 and 36 ms |
| old to recent, p50 and p99 | 0.90 and 0.93 | 0.97 and 0.95 | 0.99 and 0.92 |
| old: bytes moved, median and most | 90 and 181 KB | 96 and 192 KB | 111 and 210 KB |
| recent: bytes moved, median and most | 123 and 228 KB | 96 and 202 KB | 122 and 220 KB |
| restart until recording, median and worst of 5 | 0.27 and 0.38 s | 0.27 and 0.27 s | 0.23 and 1.57 s |

The target of 1.5 is met. With a hundred times the recording each day, the p99 of old and of recent questions rises by a
fifth. A search for a tuple
that is not there reads a run for each snapshot, [up to a limit](../../docs/questions.md#time).
