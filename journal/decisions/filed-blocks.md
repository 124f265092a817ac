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
| Filed snapshots too | By count about a tenth fewer pages. Not built. A cause is cited by position alone, so copies would need a sequence as well, and a lookup two descents as now. |

Every record is read through the sequence. That gives one ordinary log, so no claim changed.

**Three shortcuts were tried, and taken back,** since each let a lie go unnamed that 0.5.0 named.

| shortcut | the lie | pages that it saved |
|---|---|---|
| Behind a fold, hold a receive against the step before it only if it is out of order | A made-up receive, or an old one repeated | See the table below |
| Read a sender's account, and the replay behind a fold, by key alone | A *stray* record that agrees with the rules and with all that its node signed | 2.8%, of which commitments 0.4% |
| List a block's flushes in its header | A header that leaves one out | 0.03% |

The last two were measured with `lab bench cost --cold` on 100 nodes at 6,000 events a second: 4,867 pages a question with both, and 5,005 without. On 24 nodes at the full rate it was 2,873 and 2,964.
We had guessed 3 MB more for a withdrawal. But the check of receives reads most of those leaves of the sequence anyway, and a flush lies between a change and its send.
No format can rule out a stray: that two leaves never share a position cannot be seen from one of them.

A witness holds all decoded leaves of a block while it audits that. They now count against the limit on the audit's memory, so a block that is too large is treated as a state that is.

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

So recording is about 0.5 µs an event dearer, with three witnesses. [Larger bundles](the-cost-of-a-lookup.md#the-size-of-bundles) do not win that back.

## Wrong guess

That filing commitments with the rest is free. It made the first proofs 60% larger, because the list of a node's open sessions read every commitment of eight blocks. Branches now mark the leaves in which a session starts or ends: 18,700 pages became under 2,000.

## A hidden input stays possible

A filed block cannot leave a record out of its own run. But a liar may still write a block by position, or leave its own input out of a later directory, merged run or snapshot. No filing removes that.
A lookup that does not read every block rests on some summary that the liar signed, and one that drops an input looks just as if the node had taken it back. Only a reader of both sides can tell: a witness, or a `history` across that time.
