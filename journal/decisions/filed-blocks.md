# Records filed by key

## Problem

A withdrawal's `why` on 2,400 nodes at the full rate read 109,000 pages. [filed-blocks.patch](filed-blocks.patch) attributes each page to the task and the call that first needed it.

| task, without the notes | pages | of which |
|---|---|---|
| Replays behind folds, in 54 logs | 29,000 | 16,000 to fetch 5,900 records one by one, and 8,800 to search for the next flush |
| Senders' accounts, in 255 logs | 22,000 | 7,300 branches over records, 4,300 over runs, 3,800 forks |
| All others | 16,000 | |

An index of flushes alone would have saved an eighth. The rest is the tree: a descent to the index entry, and another to each record.

## Options

| design | result |
|---|---|
| A map from each topic to its chain, under each head | By estimate 90 bytes an event on a slow node, since each block copies the paths to its topics. |
| Leaves [by group](records-by-key.patch), in order of position | A lookup of one key scans all of a busy prefix. |
| **The own run's leaves hold the records** | Chosen. Lookups, merged runs, snapshots and directories stay as they are. |
| Holding every record to the sequence | By estimate 3 MB for those replays. Only reads that can convict or verify do it. |
| Filed snapshots too | By count about a tenth fewer pages. Not built: a restart reads copies in order of position. |

A read by position goes through the sequence, and gives one ordinary log, so no claim changed. Two checks read by key: a sender's account, and the replay behind a fold. Both only acquit. Whatever they doubt is read again by position.

**A narrower check was tried, and taken back.** Behind a fold, each receive is held against the step before it, which takes a leaf of the sequence and one of another topic. We first did that only for a receive that was not sent after
its peer's last. Review showed that a made-up receive, or an old one repeated, then went unnamed. `hunts.rs` now tests both.

Two new lies can still go unnamed by an answer, and are [known issues](../../docs/known-issues.md): a stray that agrees with everything, and a header that leaves out a flush.

## Results

`examples/pack`, one node with 8 peers at the full rate. Each cell is by position, then filed.

| | KB | pages | µs to serve | µs to check | KB and pages with the narrower check |
|---|---|---|---|---|---|
| A quiet sender, between exact times | 13, 12 | 66, 57 | 1,300, 780 | 220, 190 | the same |
| A prefix that flapped | 104, 46 | 220, 140 | 4,900, 2,700 | 1,700, 940 | 32; 104 |
| The hottest prefixes | 5,100, 1,100 | 7,100, 2,600 | 114,000, 53,000 | 76,000, 32,000 | 214; 520 |

`lab bench cost --nodes 80 --rate 4000 --seed 2 --window-s 10 --qps 5 --seconds 8 --cold`, one run of each on a busy machine. In both, 34 of the 40 answers had a gap because the benchmark did not serve the fleet's notes.
**The filed run had the narrower check, and was not repeated.** So all its rows but the senders' accounts overstate today's gain.

| | by position | filed |
|---|---|---|
| Distinct pages, and their MB | 79,500; 23.5 | 46,300; 14.6 |
| Of those, behind folds | 20,800; 8.1 | 1,650; 0.8 |
| Of those, senders' accounts | 19,300; 4.6 | 13,900; 4.1 |
| Proof in KB: mean, most | 751, 2,575 | 692, 1,442 |
| Client's CPU in ms: mean, most | 62, 221 | 48, 107 |

**What it costs.** A proof without a hunt is mostly 5 to 20% larger, and one was 43% larger. A whole batch takes a leaf for nearly each message, and about four times the bytes. A scan of a whole table reads records with its entries.
A restart reads for 0.59 s where it read for 0.42. None of this was measured on 2,400 nodes.

| branches; records in a leaf | bytes an event | ns to pack, to audit | proofs without a hunt |
|---|---|---|---|
| By position | 12.80 | 850 to 1,000, 590 to 690 | 1 |
| 8; 40 to 64 | 11.41 | as by position | 1.3 |
| **6; 28 to 48** | 12.49 | 28% and 15% more | 1.15 |
| 4; 24 to 48 | not measured | not measured | 1.1, and 10% more CPU than with 8 |

So recording is about 0.5 µs an event dearer, with three witnesses. Larger bundles would probably win that back. They change the cold form's heads, so they need another roster format once this one is released.

## Wrong guess

That filing commitments with the rest is free. It made the first proofs 60% larger, because the list of a node's open sessions read every commitment of eight blocks. Branches now mark the leaves in which a session starts or ends: 18,700 pages became under 2,000.

## A hidden input stays possible

A filed block cannot leave a record out of its own run. But a liar may still write a block by position, or leave its own input out of a later directory, merged run or snapshot. No filing removes that.
A lookup that does not read every block rests on some summary that the liar signed, and one that drops an input looks just as if the node had taken it back. Only a reader of both sides can tell: a witness, or a `history` across that time.
