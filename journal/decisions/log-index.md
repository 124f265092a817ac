# Proving a key's version at a position

"Still stood" and why-not ask for a key's last record before a position, with a proof, on a log that may be a liar's.
Figures are from `examples/pack` in `crates/log`, as in [log-encoding.md](log-encoding.md).

## Runs of changed keys, or sealed versions of a Merkle map

We built both. The map is in 354d163 (`examples/pack/alternatives.rs`, run with `ALTERNATIVES=1`). It is copy-on-write
with one version a block, and its leaves are front-coded and compressed like a run's.

| index | bytes an event | CPU an event | answers at |
|---|---|---|---|
| own, merged and snapshot runs | 3.61, and under 0.27 for branches | part of 537 ns for all packing | any position |
| map, leaves of 32 | 16.1 | 1,414 ns | the end of a block |
| map, leaves of 256 | 15.0 | 959 ns | the end of a block |

A block changes scattered keys, so the map rewrites a leaf and its branches for a few keys each. It would still need
own runs for a position inside a block, which is where nearly every step is. Keeping its versions only in memory would
save the disk, but an old question would then take another path than a new one.

The map does win on proofs: one path, which we estimate at 3 KB, against 4 KB for a busy key and 13 KB for a quiet one.
Lookups in one answer share their upper pages, which narrows that. We chose runs.

## How often to snapshot

| records for each live key | snapshots and merged runs, bytes an event | proof for a quiet key | resume |
|---|---|---|---|
| 4 | 2.87 | 15.4 KB | 290 ms |
| **8** | 1.90 | 18.3 KB | 230 ms |
| 16 | 1.35 | 19.5 KB | 510 ms |

Resume times depend on where in an epoch the run ended, so they show only the scale. 16 would save half a byte and
double the longest replay.

## Empty blocks

A lookup before position *p* starts at the block that has *p* - 1. Starting at the latest block would let a liar show
different states under different heads, through snapshots in empty blocks. So empty blocks carry no index, and lookups
never visit them. The price is one `Flush` an hour on an idle node, so that a snapshot can move on and old blocks can
expire.

`state(prefix)` does not stop when it finds a key equal to the prefix. A liar could log such a key to hide everything
older under it. Callers with a whole key use `version`.

## The witness's check

Rebuilding each own run and comparing took 190 ns an event, at each of three witnesses. A decoded run is known to be in
order, so it is right if it has as many entries as there are records with keys, and each matches its record. That takes
about 105 ns (a98cfc9). The rebuild now runs only to name the key that differs.

Comparing runs misses two lies: a header that names too early an epoch, which hides history, and a snapshot with a copy
of a dead record. The audit answers each with a probe, a read of a few pages that shows the log to be malformed.

## What a snapshot costs

Writing one took 90 to 140 ms on the standard load, 0.5 s for a million live keys and 4 s for 8 million, where memory
peaked at 1.2 GB. Spreading it means storing a snapshot in a later block than the one that it describes, which changes
retention, backfill and resume. So it is written whole, [on a thread of its own](recording-cost.md).
