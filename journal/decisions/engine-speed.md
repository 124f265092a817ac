# Where the engine's time and memory go

A node runs four engines, its own and one for each log that it witnesses, of about 170,000 keys each.
The whole node may spend 2.5 µs an event and 150 MB, so whatever the engine costs counts four times.

The first figures are from `cargo bench -p inquest-rules`, as medians of three. The three versions ran side by
side on a shared 32-core Xeon at a load average of 50 to 100, and single runs differed by 10 to 50%.
Bytes are those allocated for a key, spare capacity included.

| version | churn, ns | hub, ns | flap down / up, ns | jobs, ns | bytes a key: churn / hub |
|---|---|---|---|---|---|
| A row for each tuple (24162b3) | 1,116 | 1,245 | 2,357 / 2,708 | 1,261 | 156 / 146 |
| A bucket for each key without its peer (d77350f) | 846 | 939 | 2,786 / 3,295 | 1,482 | 60 / 34 |
| Marks that carry their derivation (9ea21db) | 615 | 694 | 1,859 / 1,745 | 1,503 | 60 / 34 |

## A row for each tuple

The first store was a slab of rows, with a hash index on the key and an intrusive list for each other
set of columns. It never allocated, and I expected it to run at about 400 ns. The two functions that
look up a key took a quarter of the profile, which I read as cache misses: one send touched a hash
slot, a row, its support and list links, all apart. Four engines would also have taken 106 MB
(170,000 × 4 × 156 bytes).

## A bucket for each key without its peer

Selection reads what every peer says about one prefix, and export writes to every peer about one
prefix. So rows that differ only in their peer now share one run of bytes, with support stored as
distances. That removed the index by prefix and the index by peer, and brings four engines to 41 MB.
It lost on the flap and on jobs, whose buckets have one or two rows, so that there is little to share
and one more pointer to follow. I kept it because churn is the standard load.

Dropping the index by peer had a cost that I saw only later. A reset scans the table for one peer's
rows, which is fine for routing, where each peer is in most buckets. A coordinator that restarts did
that scan for each of its 300 workers, at 4,392 ns an event. Now a second scan in a row sorts all rows
by peer once (201c4df): 1,569 ns, in one run each.

## Marks that carry their derivation

A send was derived three times: to see the old one end, to see the new one begin, and again at the
flush. A better route was derived twice, the second time among all its rivals. The last mark on a key
now carries what it saw, and the engine uses that where it must be the result. The same commit skips
the search for ending derivations when the held record does not cite the old tuple.

## Words, shared buckets and a nursery

With those changes and [prefetching](recording-cost.md), four engines still took 5.7 µs of a node's
14.5 µs an event. The benchmark did not show why, because one engine alone stays in the cache. So I
added `fleet`, in which 48 engines take turns under the standard load (`e8f6c79`). Callgrind counted
5,966 instructions for a routing event there: the cost was not mostly cache misses, as we had thought.
The solver parsed and copied bytes for every column of every row that it passed over.

I kept the algorithm and replaced everything under it, in three steps. Each step
ran beside the old engine on a shared Xeon at a load average of 50 to 70, once.

| step | `fleet-routes`, ns, against the old | what the profile then showed |
|---|---|---|
| A value is one word, long ones are kept once, and plans are operations on registers (`fec8f54`) | 721 against 919 | A step about one prefix read three hash tables, each through three or four dependent loads. |
| Tables that rules join on their whole keys share one bucket for each stem (`b4a4bac`) | 667 against 907 | 40% of the engine was finding and reading long paths. |
| Paths start in a nursery, and are looked up only if they outlive it (`70aa34f`) | 988 against 1,377, on `fleet` | Flat. |

My wrong guess was that paths repeat, since 10,000 prefixes have few origins. Settled paths do. But most
events come from the chase after a withdrawal, whose paths have about 10 nodes, are new, and die within a
second. Wider words would have held only the short ones, so I did not build them.

The busy machine hid most of the gain, and I nearly doubted the design for it. On an idle 32-vCPU EPYC,
`e8f6c79` and `70aa34f` took turns three times. These are medians:

| | before | after |
|---|---|---|
| a node, `lab bench record --nodes 64 --seed 11`, µs an event | 14.5 (14.1 to 14.7) | 10.4 (10.3 to 10.8) |
| of that, the four engines, by their share of `perf` samples | 5.7 | 2.7 |
| memory of a mean node, MB | 122 | 129 |
| `fleet`, ns | 997 | 479 |
| `churn`; `hub` | 677; 782 | 301; 502 |
| `flap` down; up; restoring its state without prefetching | 1,008; 1,047; 373 | 590; 545; 354 |
| `fleet-jobs`; `jobs` | 728; 1,031 | 464; 683 |
| bytes a key: `churn`; `hub`; `flap`; `jobs` | 60; 34; 77; 142 | 66; 56; 86; 94 |
| instructions an event (callgrind, 200 prefixes): routes; jobs | 5,966; 5,076 | 2,422; 2,536 |

I aimed for three times the speed and less memory, and got 2.1 times and a little more memory. A word is
wider than a small cost or a distance between records. A node with a million prefixes took 1.76 GB
against 1.47 after two flaps, in one pair of runs. I kept it, because CPU is much further from its target.

## What is left

The four engines alone still exceed the target of 2.5 µs. About half of a routing event's instructions
run plans and leave marks: a changed route tries every link twice, for the sends that end and for those
that begin, and a withdrawal reads every rival. A separate lookup for tables with one row a key saved
under 1% on jobs, and was dropped uncommitted.

| not built | why |
|---|---|
| Evaluating sends only at the flush | The trigger would be wrong. Of two route changes in a tick, only one may have ended what a peer was sent. |
| Positions packed into 48 bits | It saves an estimated 8% of a bucket, and a liar's log may have any position. |
| Machine code made at run time | The workspace forbids unsafe code. |
