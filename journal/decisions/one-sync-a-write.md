# One sync a write

## The problem

A disk does about 16,000 syncs a second however many nodes share it. Each node syncs its journal every tick, and four
logs every block.

## The journal

A journal is emptied at every block. Truncating it makes each later sync grow the file, which also writes file system
metadata. The alternative is to write over the old entries, with checksums chained from the block's root so that they
cannot be mistaken for new ones.

| 16 KiB a tick, median of 2,000 | write and sync |
|---|---|
| into a growing file | 377 µs |
| over space used before | 136 µs |

Both are in the `measure` test of `crates/store/tests/log_store.rs`; ext4 on a shared VM at a load average near 45. We
write over. It also means that emptying the journal is no I/O at all, so no crash can fall between storing a block and
emptying the journal.

## Blocks

An index in a second file costs a second sync, or a scan on opening. We put the slots in the same file as the frames, so
one sync covers both, and check the last frame on opening. The second file was not built.

One sync is safe only for the last block. An older block with a saved slot and a torn frame would be found much later and
reported as damage, against a node that only lost power. So backfill and repair sync twice, in batches of up to 1 MiB.

The price is 32 KiB of slots for each file. It is a hole until it is used, but it shows in the file's length, and so in
short benchmarks that add up lengths.

## Failed syncs

After a failed sync, Linux can mark the pages clean and keep them readable. A second sync then succeeds and saves nothing.
The disk in memory that the tests use does the same. So a journal writes its unsynced bytes again, including those that
it has just replayed, and a block whose sync failed is unlinked at once so that a restart does not find it in the cache.
