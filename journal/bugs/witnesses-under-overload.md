# Witnesses under overload

## The problem

With 12 nodes on one core, each owner enlisted 8 of the 11 others, and rows stayed overdue for over a minute after the load
stopped. A limit of six witnesses did not remove the cause. A witness that was only slow got replaced, its successor had to
fetch everything since the last sealed snapshot, and that made every other witness slower.

## The model

`crates/proto/tests/copies` gives each witness a queue. For 50 virtual seconds each block costs it 200, 250 or 500 ms,
which is 1.2, 1.5 or 3 times what it can do. Blocks are dropped behind 10 s of backlog. The table has the seconds from the
end of the load until no row is overdue, and the copies sent of each block, from one seed each. With three copies and no
waste, it would take 10, 25 and 100 s. The last column is how long seven neighbouring witnesses that dawdle keep their places.

| owner and witness | 1.2 times | 1.5 times | 3 times | dawdlers |
|---|---|---|---|---|
| at most six witnesses | 151 s, 9.6 | 239 s, 10.9 | over 240 s | 15 s |
| keep those that get on, one change every 8 s, use late replies | 116 s, 7.9 | 173 s, 8.6 | over 240 s | 39 s |
| **also shed spares that lag, and end a stall only on a prompt acknowledgement** | 56 s, 4.7 | 117 s, 6.0 | over 240 s | 32 s |
| that, with backfill slowed when replies are slow | 53 s, 4.6 | 108 s, 5.9 | over 240 s | 32 s |
| that, with a spare every 16 s | 42 s, 4.3 | 107 s, 5.9 | over 240 s | 78 s |
| that, with no spare at all | 18 s, 3.2 | 95 s, 5.2 | over 240 s | over 120 s |

The other rows were settings of a working copy, and were not committed.

## What we chose

The third row. An owner cannot tell a busy fleet from witnesses that dawdle together, so it has to keep trying spares.
Slowing the backfill gained little, and would cost distant sites their speed.

## What is left

Nothing tells the application to slow down when its witnesses lag, and that is on purpose: routing must go on in a partition.
So in the model a deep overload still takes minutes to clear.

Real processes did not get there. Storing a copy is 5% of a node's work and replaying it runs at low priority, so on too few
cores it is the replays that fall behind. With 12 nodes on 3 cores at three times the rate, no row was overdue when the
overload ended, and the [replays caught up](../runs/release-1-recording.md#awkward-shapes) in about as long as it had lasted.
