# Where the engine's time and memory go

A node runs four engines, its own and one for each log that it witnesses, of about 170,000 keys each.
The whole node may spend 2.5 µs an event and 150 MB, so whatever the engine costs counts four times.

Figures are from `cargo bench -p inquest-rules`, as medians of three. The three versions ran side by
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

## What is left

The churn profile is flat, with `memcmp` and `memmove` of short columns on top at 17%. Four engines at
615 ns would use the whole CPU target; I have no figure from an idle machine. A tuple of more than 32
bytes allocates, which is most job tuples. The flap spends 29% of its time in two hash lookups over
tables far larger than the cache, and its 3 million events take about 5 s, close to the hold time of
6 s. [Later work](recording-cost.md) added prefetching in batches, and inline copies of short columns.
