# Old blocks as inputs and snapshots

## The problem

Four copies of a log took 55 bytes an event, or about 4 TB a node, against a target of 24. Derived records, sends and the index are two thirds of a copy,
and they follow from the rest by deterministic code.

## The floor

What cannot be computed again is the inputs and receives, the peers' signatures, and a snapshot often enough to keep a rebuild short. A replay costs about
1 µs an event, so no check that a block can be rebuilt costs less than that for each copy.

## Options

| option | bytes an event, all copies | outcome |
|---|---|---|
| Larger zstd frames, or columns over many blocks | 38 to 42 | Too little, and every read gets slower. |
| Erasure coding at the witnesses | 35, by estimate | No single witness could serve a page. |
| **The cold form at the three witnesses** | about 27 | Taken. Questions go to the owner, and are as quick as before. |
| At the owner too | about 18, by arithmetic | Every old question would take seconds for each log that it reads. |
| Two witnesses keep one snapshot in 16 | about 23, by arithmetic | A question would take minutes once the owner and one witness are gone. |

| choice | rejected | why |
|---|---|---|
| A cold block is a frame like any other, with empty pages | A file of its own for each span | Labels, gaps, repairs, scrubbing, expiry and blocks set aside needed no second form. |
| Each block has its own inputs, coded against the span so far | One zstd frame for a span | A repair brings one whole block, and the rebuild goes through it. |
| Blocks before a file's first snapshot stay whole | Spans across files | Files expire on their own. It costs half a span in 4,096 blocks. |
| The trial packs without compression, and with no limit on a block | The owner's settings | No page then depends on the version of zstd. A block that was near its limit differs, and stays whole. |
| A fetch gets whole blocks | Sending the cold form | The receiver would have to rebuild it before it counts as a copy, and a sender can lie. |
| An owner challenges old blocks only at snapshots | Any page | One challenge every 6 s would cost each witness a quarter of a core. |

## Figures

The last span of four logs on 8 nodes at 20,000 events a second, and of five on 64 nodes at 2,000. A busy machine, and no link-time optimization.

| bytes an event | 8 nodes | 64 nodes |
|---|---|---|
| whole | 12.64 | 23.58 |
| cold | 3.65 | 10.36 |
| of which the block with the snapshot | 1.80 | 1.38 |
| inputs and receives | 0.91 | 2.17 |
| commitments | 0.40 | 6.32 |
| notes, directories, headers and labels | 0.54 | 0.49 |
| µs an event to compact; to rebuild | 1.73; 1.41 | 1.95; 1.45 |

At a low rate, signatures are most of what is left, since a link signs one for each tick however few messages it has.

With link-time optimization, compacting takes 1.35 µs and rebuilding 1.16. With the engine and the packer on two threads, the wait for that was 0.90 µs, on cores that were shared.

`lab bench old` on 8 nodes, whose past is thinned, had a p99 of 237 ms for recent questions, 321 for old ones, and 273 for those with the largest hub down.

On five minutes of a log at the full rate, four questions from the command line took 0.3 to 0.4 s with the owner up. With it down they had the same digests, and took 0.3, 0.4, 0.4 and 4.9 s.
The last was about a whole minute, and all three witnesses shared three busy cores. A hub's spans are up to five times as long, and were not measured.

A wiped node on those cores got each of its three copies at about 17 MB/s, and its own log from cold copies at about 5 MB/s. For 30 days that would be 11 and 37 hours, against a target of 8.

## What nearly went wrong

- Expiry looked up an exact position by time, at each seal. That reads records, so it would have rebuilt a span on the thread that acknowledges offers.
- Askers turn to all three witnesses when an owner is 15 ms late, as it is on a cold disk. A witness now waits 50 ms for the call to be cancelled, and stops between blocks.
- A refill comes a hundred times faster than it can be compacted, and would fill a disk that is sized for the cold form. It waits once a tenth of the disk is left.
- After an outage of days the whole log is old, with the blocks that a restart needs. Only spans that an old snapshot has closed are compacted.

## What it costs

- Three trials for each event, at a low priority. That is more than half of what recording costs.
- The engine and the packer are now part of the format. `crates/store/tests/golden` fails if either changes its bytes.
- A damaged block hides the rest of its span in that copy, until it is fetched again. If the owner is gone and all three copies lose the same block, the rest of the span goes too.
- A wiped owner's log has to be rebuilt by a witness.
