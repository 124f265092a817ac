# Reading less of each log

## Problem

A question reads about 150 logs, and may spend 130 µs on each at the gateway, and as much at the nodes. Most of those logs only have to say that one key
did not change. To say so, a search read one run in every block, or in every eighth. On 12 nodes at 20,000 events a second, runs and their branches were 59% of what
nodes sent. A search for a link's last reset read every block, because resets share a key with batches.

## Method

- `examples/pack` in `crates/log`: 150 s of one node with 8 peers, from 24 real engines at the full rate. The third argument picks the roster format. Each read
  starts with nothing cached, and asks about the last minute.
- `lab bench cost --cold`, 20 questions, on stopped clusters: 12 nodes at the full rate, and 64 at 200 events a second. A throwaway patch counted the pages that nodes sent, by
  kind and by the call that first needed them, and could make searches ignore directories.

Bytes and pages are exact. CPU is thread time without link-time optimisation, on a machine with a load of 100 or more, so differences under 20% mean nothing.

## Roofline

A page costs a checker about 1.3 µs if it is a fork or a branch, and about 5 µs if it is a chunk. So 130 µs buys 60 to 100 pages. A node that serves from a cold cache unpacks whole bundles: about 30 µs
for one of a run, and 150 µs for one of records. So the same budget buys one bundle of records, and no more.

## What we did

What one log costs, at the full rate, for a window of a minute. Each cell is before, then after.

| read | KB | pages | µs to serve | µs to check |
|---|---|---|---|---|
| One quiet key, between the ends of blocks | 38, 12 | 166, 58 | 1,100, 320 | 280, 90 |
| The same between exact times | 45, 16 | 184, 68 | 1,400, 620 | 330, 125 |
| All of a prefix that flapped, and the links | 131, 105 | 302, 181 | 2,600, 2,200 | 1,070, 900 |
| The same for the hottest prefixes | 5,310, 5,300 | 5,256, 5,166 | 65,000, 70,000 | 55,000, 55,000 |
| No reset of a link in 150 s | 236, 0.6 | 1,034, 4 | 7,800, 12 | 2,300, 7 |

With 30 days of idle blocks after the window, each read takes 19 more pages, 1.8 KB and about 20 µs. So a quiet log now meets the budget of those who check it, and costs its node two to five times the budget.
A log that is replayed at the full rate still costs seven times and 17 times the budgets, because its records lie by position.

| change | gain by itself | cost |
|---|---|---|
| A directory in each block | 12 nodes at the full rate: 2,320 to 1,580 KB a proof, and 7,300 to 4,700 pages. 64 slow nodes: 12,900 to 11,000 pages, and 4% fewer bytes. A quiet key's version: 11.7 to 4.7 KB. | 0.13 bytes an event, of which 110 bytes a header; about 2% of packing and auditing |
| Lanes in the header, as part of that | "No reset" over 150 blocks: 236 KB to 0.6. A search in a quiet table now passes any number of snapshots, so it finds a withdrawal that the limit on snapshots used to hide. | |
| Three commitments in a chunk | On 64 slow nodes a chunk that is read went from 1,830 to 640 bytes. Chunks had been 77% of what nodes sent. | Nothing at the full rate. On slow nodes, up to 5% more disk, from two recordings with other timing |
| Chunks stored by column | 13.51 to 12.50 bytes an event | About 20 ns an event to pack, within the noise |
| A descent starts from the last one | A neighbouring block takes 2 or 3 page visits, where it took one for each level: 23 on a log of 30 days | |
| Twelve children in a branch above the bundles | One page and one read from disk fewer for each search in a full block, by count | About 85 bytes more in its proof |
| Pages are decoded when a lookup reaches them | None is unpacked twice unless it is over eight times its size; 37 to 69% were | |
| Keys that tie are sorted by their next 12 bytes | Job keys share their first 12, and comparing them was 3% of packing and auditing together | |

**Recording.** `lab bench record --nodes 8 --rate 20000 --seconds 20` on three busy cores, this build first and then the one before it, twice. The later build has the notes and other work too.

| | before | after |
|---|---|---|
| bytes an event, all copies | 58.5, 57.9 | 56.6, 55.3 |
| µs an event | 10.8, 8.9 | 11.6, 9.4 |

So the disk is smaller. CPU was 6 to 8% higher in both pairs, but fell by a fifth between them, so this neither shows nor rules out a small loss. Measure it again on a quiet machine.

**A directory is a filter, and no index.** It says which of the runs that a lookup would pass can be skipped, so it adds no second account of a key's version, and every old claim about the index
still decides. Its spans follow the merged runs that were really written. Spans that followed the block count alone would, after a merged run that did not fit, lead a lookup through more than 32 runs,
and so make a correct log malformed.

**It promises only absence.** A witness checks that every group of every record is listed, under whatever spans and width the header names. So none of the writer's choices is part of the format, and
the evidence is one record and one leaf. A scan of a whole table reads no directory's table, so on a liar's log it can show a key that a lookup misses. That is the price. It gives a liar nothing that leaving
the record out of its run did not, and the same witnesses prove it.

**What the exhaustive search found.** `lab simulate --edits` now repeats each case that hides a record in four more ways: the record is in its run, and is left out of every table, of its own block's, of all
but that, or of the lanes. No such case verified anything false, but 21 of 1,655 broke a promise. In three, a replay started from a state that one directory hid and another showed, so the step was unverified and nobody was named; it now
also suspects the record that the step replaces. In 18, a list of changes from the start of an epoch asked no directory, and one from later did, so naming the liar depended on which steps shared a cell.

**What pairs of edits found.** `--edits 2 --reach 6` broke a promise in 12 of 20,905 cases, and printed ten. Several directories speak for one block, so a liar can show a record to one search
and hide it from another. That had four effects, which `pairs_of_edits_that_once_broke_a_promise` pins.

| effect | fix |
|---|---|
| A link was open at its acknowledgement and gone just after, which passed for a reset. | Within a hold time of a true acknowledgement, a lookup must find its batch or a later record of the link. |
| A choice was hidden, and its retraction was not. | A retraction of nothing starts a search for a hidden record. |
| A replay was false, and no claim about one position proved it. | The same search: each of the last 16 blocks by itself, held against a search from the end. A difference is proved by a probe of the directory. |
| A cell took its first state from the last block's directory, and its steps from their own. | Both ask their own block's. If its first record changes the keys, the cell compares the two, and acquits nothing if they differ. It does the same for links. |

A correct node pays one more claim when its link is reset. We did not measure that. Giving each block one directory that speaks for it would remove the cause, but a search would read a page in every block again.
Three more cases left the liar unnamed, until the search from the end was added. At `366b3a75` the whole search held: 20,905 cases and 1,254,473 answers, in 110 minutes of CPU.

**Groups without types.** The log does not know whether a key's first byte is a text's length or a prefix's bits, so a key is listed under both readings where it is long enough. The wrong reading has few
distinct values. A table whose first column is a small integer or a node below 256 gets little from this, and reads what it did before.

## Weighed and dropped

| design | why not |
|---|---|
| A pointer from each key's entry to its previous one | By estimate 1.5 bytes an event. A directory has one entry for about 16 keys. |
| One directory for the whole epoch in each block | By estimate 0.6 bytes an event at the full rate, and 60 at 200 events a second. |
| A table of times in each block | `position_after` was 32% of the bytes on slow nodes, and 16% at the full rate. But its answer now rests on the two records beside it. With a table, a liar could move the end of a window by up to a block, and show no false date. Checks that can do with a block's ends should use `block_by_time`. |
| A table of batches and acknowledgements for each peer | The checker needs the signature of nearly every commitment that it reads, so it would read the record too. Small chunks get most of the gain with no second account. |
| Runs stored by column too | 0.1 bytes an event, for more frames in the bundles that nodes serve most. |
| zstd level 1 for columns | 0.4 bytes more, and no time that we could measure. |
| A snapshot after 12 records for each key, not 8 | 0.3 bytes less, and a restart twice as long in our run. |
| Weighing a page without decoding it | Every cheap bound was three times too high or more. |

**Wrong guess.** That index pages are the cost everywhere. On slow nodes 77% of a proof was chunks, each with 14 signed commitments beside the one record that was wanted.

## Records filed by key: measured, not built

[records-by-key.patch](records-by-key.patch) packs the same records by group, with a map from positions to leaves in place of the own run.

| | by position | by group |
|---|---|---|
| records and own run, or records and map, bytes an event | 10.55 | 8.85 |
| leaves for a group with 8 to 100 records in a block | 29.9 | 1.7 |
| leaves for one signed batch | 2.0 | 44.7 |

So it is smaller, and is the only way that we know to bring a replayed log at the full rate near its budget. But it pays only for a checker that never reads a record's neighbours. Today's reads the record before
each receive, each step's end, and whole batches, and each of those would become a leaf of its own. Whoever builds it needs:

- The map as the one account of steps, times, flushes and batches, so that those reads stay in one small page. Today a chunk's steps cannot be false, and the claims rely on that.
- A probe for a map and a leaf that disagree, each way.
- A bound on a witness's memory, since it can no longer replay a block a leaf at a time.
- Leaves in order of key within a large group, or a lookup in the hottest prefix scans 50 of them.

At a few hundred events a second it would gain little, since a block then has few chunks.
