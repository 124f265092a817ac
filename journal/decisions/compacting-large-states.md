# A router with a million prefixes, and a job that is too large

## The state

Eight peers with a million prefixes each make 16 million tuples, which the engine puts at about 250 MiB. Their snapshot took under 50 MB packed, and under 250 MB unpacked.

The default limit is now 384 MiB by the estimate. Each snapshot's real size still counts, and the open block is taken not to compress, so that one write cannot pass what a block holds.
768 MiB was not taken: a liar could then make its neighbour's snapshots last long enough to cut it off.

Nine nodes on five busy cores loaded those tables in 60 s, with no reset. The router took 2.1 GB, and was up to 15 s behind during a snapshot.

## Compaction

Only 4.2 million records after a snapshot are compacted, and none if the snapshot has more. [The patch](compacting-large-states.patch) allows 10 million, or a quarter more than the snapshot has.

With it the router's log went from 103 to 66 MB, of which about 45 are snapshots. But its last block took 32 s to rebuild, and an asker waits 6 s for a witness.
So a question about an old day of a dead router would be partial, where it is complete today. **It is left out.** A witness would first have to tell an asker that it is rebuilding, in a way that gives liars nothing.

## A job past the limit

`done` cannot cite more than 131,071 tasks, so a larger job never ended. A node now refuses an input with which an `every` has more rows than that. Refusals are not logged, so no replay depends on this.
A group that grows through messages, or that cannot be counted without reading it, is not refused. `why-not` names the limit then.
