# What a why-not costs at each node

A why-not about a prefix that nobody originates visits every node. At 2,400 nodes it moved 210 to 240 MB and took 3.3
to 5.3 s, against a target of 2 s.

## Where the bytes went

We recorded 10 nodes for six minutes at 20,000 events a second over 10,000 prefixes, which gives each log at least four
snapshots. Then we ran the walk on those logs in one thread, for 24 windows of 5 s, and charged each page to the lookup
that first read it. A node's part was 142 KB:

| lookup | KB |
|---|---|
| the state at the window's start, in four tables | 50 |
| changes in the window, in the same four | 27 |
| retracted links, four snapshots back | 22 |
| an earlier removal of the input, four snapshots back | 18 |
| the records at the window's two ends, to turn times into positions | 10 |
| the records of the links | 5 |

That was 68 descents of a run, nearly all of which found nothing.

## What we changed

| step | commit | KB a node: mean, median | asker's CPU a node |
|---|---|---|---|
| before | | 142 | 2.9 ms |
| Round the window out to whole blocks. If nothing that the rules read changed in them, evaluate once, at their end. One walk back from there shows both the state and that it held, and no time needs a position. | `1233b9c` | 109, 92 | 1.7 ms |
| [File a prefix's keys together](log-index.md), so that four tables share a leaf. | `5c31e22` | 58, 39 | 1.3 ms |
| Find retracted links in digests, and not in each block where one flapped. | `139384e` | 46, 38 | 0.9 ms |

The answers' digests were the same at every step. The mean is above the median because of the two ends of a link
that flaps, and the node that is asked. Anything that is not quiet, or that needs a peer's side, takes the exact path
as before.

With 2,400 small logs in one process, the verdict on 41,364 vertices took 0.3 s on a busy machine. It is the only part
that does not spread over cores.

## What we did not do

| option | why not |
|---|---|
| Take the owner's signed word for an absence | A few hundred bytes a node, by estimate. But a word is safe only where the other end of a link can contradict it. Here a liar's word and its witness's proof would give two complete answers. |
| Ask every node only whether it had the input, and skip the messages | One round and one table. But a dead node that no link leads to would make the answer partial, and small why-nots would need another rule, with one digest across both. |
| Look back one snapshot at other nodes, not four | Measured: 33 KB, median 24 KB. A link that was cut two minutes ago could then go unnamed on a busy node. We kept four. |
| A Bloom filter for each run, over keys without their table | Filing keys together gives most of that gain, and takes no more disk. |

The simulator did not hold absences against the logs until this change. It does now: with every span taken to be
quiet, 7 of 60 runs went red.
