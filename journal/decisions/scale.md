# From one machine to a fleet

The first series was 64 nodes on 16 machines, 512 on 64, and 2,400 on 300. Its figures are [below](#the-first-series).
A second run at 2,400 followed, and [its report](../runs/release-1-scale.md) has those.

We expected trouble from the notaries and from connections at the start, and neither gave any: 2,400 processes on 64
machines were up and sealed in 13 s, and a notary took 12% of a core. What broke was elsewhere.

## Spare witnesses fed on themselves

On the second seed at 64 nodes, the rate halved, 52 nodes were overdue, and an event cost 985 bytes of disk instead of 61.
One node held a piece of nearly every log. A witness that was late by 1.2 s stopped counting, the owner doubled its search
every 250 ms, and it enlisted everyone who answered. Each of those fetched and audited the log, and so was late for others.

An owner now enlists six at most, widens the search by 12 at a time, and asks distant candidates less often (`Bound the
search for spare witnesses`). Audits moved to a thread of their own at the same time, so the two were not measured apart.
The same seed then gave 61 bytes and nobody overdue. Audits later got a lower priority too, which was not measured alone.

A spare still fetched a whole log. That took the disk from about 80 to 141 bytes an event during the partition, and filled
four disks of 8 GiB. Spares now begin with recent blocks only (`1585942`).

The horizon was a good 4.5 s throughout that collapse, because it moves on without overdue nodes. The benchmarks now print
their number beside it.

## Two liars kept routing from converging

512 nodes recorded up to 25 million events a second where 10 were asked, and still about 14 million after two minutes. We
first blamed the filling of prefixes, and then link flaps. `inquest history` and `why` gave the answer: the same routes
flipped again and again, each time through a false-send liar or a false-receipt liar. Both offered every prefix at cost 0,
and each preferred the way through the other.

That is a fault of path-vector routing under such lies, and the recorder carried it. But no load can be held to a rate in
it. Where `--liars` draws two or more of those kinds, they now understate a cost by 1. The fleet then settled at the
asked rate. Such liars also attract fewer routes: the share of `record`'s answers that verified the cause was 52% before and
95% after, on other seeds, so shares from before and after cannot be compared.

I later tried to give the liars their cost of 0 back, by dealing the prefixes out so that each has one forger. A throwaway
model of the routing program on 2,400 nodes ruled that out: with a single false sender, 2 of 40 announcements were still
flipping after 150 rounds, where honest ones take 6 to 11. With ten forgers it was 1 of 10. Any lie that makes a longer path
cheaper allows this, and understating by 1 is the most that never does, since every link costs at least 1. So it stays.

## The load started too fast

The first guess at what a withdrawal costs suits 64 nodes. In a large fleet it is chased along longer paths. The pace was
also frozen until the last node had filled, and was reset by `lab rate`. It now starts lower in a large fleet, may fall
during the filling, and survives a change of rate. All nodes fill in the same time. At 2,400 nodes the rate was
within 5% of 48 million after two minutes.

## A liar could lead a walk through all of history

At 2,400 nodes four benchmarks ran out of 32 GB. Of 41 flips asked one by one, one did not end in 14 s. Our first guess was
the prefetch for deep chains, which routes never use. A narrower window showed it: a false-cause liar cited a message about
another prefix, and the walk followed it, as authentic but unverified, for 147 of 158 vertices. With six such liars, a
trail like that can meet the next.

A step that does not follow from its causes now has none. The same question then took 0.8 s and gave 11 vertices. Of four
later runs at 50 questions a second, three finished in 23 s. The fourth left 27 questions unanswered; see
[benchmark-design.md](benchmark-design.md#right-answers-that-were-judged-wrong).

That version broke the test that a framed event is shown as unverified. So a question about the false step itself still
shows what it cites, as far as the next false step.

## Everyday questions are not small in a large fleet

A disappearance is explained by the whole chase after the withdrawal: about 900 vertices at 64 nodes, and up to 11,570 and
118 MB at 512. A why-not whose window starts before the announcement can take in the fleet: 43,609 vertices and 459 MB at
2,400 nodes. Ten mixed questions a second swamped the asker at 512 nodes, and the median of all of them was 14 s.

Both are far beyond the 500 vertices that the target names. The benchmark now
[bounds them](benchmark-design.md#everyday-questions-of-the-right-size).

## Smaller things

| symptom | cause | change |
|---|---|---|
| The asker overflowed its stack at 512 nodes. | A thread that waited in a parallel loop took on other questions. | The pool gets no more work than it has threads. |
| `lab start` failed after a power cut. | `lab.json` was never synced, and came back empty. | It is synced. |
| `record` counted a confirmed write as lost. | The node dated it 39 ms before the window that the benchmark's clock gave. | The window starts a second earlier. |
| All 90 answers of one `wide` run were wrong. | The coordinator's log ran at least 645 ms ahead of the asker's clock. | The window ends 2 s later. |
| A hub's machine filled 8 GiB in six minutes of overload. | The generator numbers hubs first, and witnesses follow their owner in the roster. | `lab up --hosts` numbers the nodes at random. Ordering the ring by a hash of the host would spare operators the thought, and was not built. |

## The first series

One run each, on virtual machines with 4 GiB a core. `everyday` was not today's benchmark: its chases were unbounded, or
left out altogether.

| | 64 | 512 | 2,400 | 2,400, during the failures |
|---|---|---|---|---|
| commit | `d1fc270`, with the bound on spares | `977aeb2` | `02a0157` | |
| machines | 16 of 3 cores | 12 of 8, 52 of 5 | 60 of 8, 240 of 5 | |
| events a second | 1.23 M | 10.0 M | 48.2 M | 43.7 M |
| CPU for an event | 15.3 µs | 15.3 µs | 16.6 to 18.1 µs | 18.9 µs |
| the machines' CPU: median, busiest | 64%, 91% | 62%, 92% | 71%, 94% | 66%, 98% |
| disk for an event: one copy, all | 15.1, 61 B | 14.5, 59 B | 16.4 to 20.6, 66 to 83 B | 20.1, 141 B |
| a mean node sends | 1.2 MB/s | 1.5 MB/s | 1.5 to 2.0 MB/s | 2.9 MB/s |
| memory: mean, most | 323, 681 MB | 268, 639 MB | 437, 1,153 MB | 535, 1,520 MB |
| horizon: p99, worst | 2.2, 2.2 s | 2.4, 2.4 s | 3.6 to 7.3, 7.3 s | 5.7, 7.1 s |
| p99 of a message's delay, and of a confirmed write | 47, 105 ms | 211, 119 ms | 125, 131 ms | |
| `wide`: p50, worst | 6.1, 6.3 s | 1.0, 1.4 s | 1.0, 2.1 s; 37 MB | |
| `deep` at 20 ms | | | 9.5, 14.8 s; 254 MB | |
| `absent` | 0.18, 0.20 s | 0.86, 2.0 s | 5.3, 7.0 s; 224 MB | |
| `everyday`, unbounded: p50, p99 | 12, 29 s at 50 a second | 14, 45 s at 10 | 0.24 s, infinite, at 1 | |
| flips and filters only | | | 0.13 to 3.3 s, infinite, at 50 | 0.11, 1.1 s at 3 |

All four zeros held, over 5,022 questions and 5,799 confirmed writes at 2,400 nodes. From the second minute on, the tunnels
of up to 30 of the 304 machines dropped traffic. That network keeps a link between every pair of machines only up to 256 of
them, so the second run stayed below that.

## An overloaded fleet does not come back by itself

A rehearsal put 320 nodes on 40 cores, at 1,500 events a second (`4278eb0`). It ran at 70% CPU until several benchmarks
planted at once and a cold asker made 50 sets of handshakes a second. Then hubs fell behind by more than the hold time,
their links were reset, and each reset sent a whole table again. The fleet recorded two to three times the asked rate for
five minutes, at 97% CPU, until the load was stopped. Nothing was wrongly verified or accused, but most answers came late or
with gaps. Of 1,135 confirmed writes across a power cut and a partition, 1,131 were read back. The other four were at a hub
that was still not sealed when the rehearsal ended, so they are unchecked. The large run was therefore sized for about 50%.

Before that, on machines that were already 87% busy, `everyday` took 163 ms at the median and 2.1 s at p99, and 426 ms and
1.5 s at 20 ms round trips. It moved 1.3 MB for a median answer. That was the first sign that a fleet too large for the
asker's cache pays for every log that it confronts.

## The second run at 2,400 nodes

It cost 423 core-hours on 1,498 cores, of which a sixth went on starting the machines. The first had cost 722. Causes were
planted ahead with `--start`, so 20 benchmarks fitted into eleven minutes. The changes below all landed between the two
runs, and were not measured apart at this size.

| bottleneck in the first run | first | second | what changed |
|---|---|---|---|
| Every event went through four slow engines. | 16.6 to 18.1 µs | 9.6 to 11.4 µs, at the asked rate | The engine runs on words and compiled plans (`fec8f54`). |
| Each cause sat in its own large page. | `wide` 37 MB, `deep` 254 MB | 17 MB, 51 MB | Pages of 64 entries (`2811bbc`), compressed together in a reply (`b3e11f4`). |
| `absent` moved 90 KB a node. | 5.3 s, 224 MB | 1.4 s, 61 MB | The same, and a quiet absence is proven from whole blocks (`1233b9c`). |
| Spares fetched whole logs. | 141 B an event, four full disks | 89 B, none | Spares are paced (`1585942`). |
| Memory. | 437 MB in the eighth minute | 287 MB in the tenth | Replays stream their blocks (`c3850ce`). |
| The slowest restart. | 42 s | 14 s | A restart reads the log once (`9d246f8`). The data had also just been copied, so it was in the page cache. |
| Wrong answers. | up to 10% | 0 of 14,989 | [The benchmark](benchmark-design.md#right-answers-that-were-judged-wrong). |

I had planned to climb from 50 questions a second through the gateway to 1,000. The first step already took 83 ms of CPU a
question and had a p99 of 3.4 s, so I went down instead. Its profile at 10 a second is flat: allocation and copying 15%,
signatures 13%, the page cache 10%, waking threads 7%. The gateway also sent its client 1.6 MB a question. Fewer logs would
help more than any of these.

With 50 `wide` at once the asker was saturated for 88 s, and one everyday question in a hundred waited over a minute. A
question drops to the slow lane after 2,000 checks, which one that confronts 600 logs may well reach; I did not confirm
that. Two changes to fairness and hedging (`f94962a`, `a7477cd`) came too late for this run.

The simulation of sealing was started at 10,000 nodes, and stopped after 77 minutes of CPU at 44 GB, before every node had
been sealed once.
