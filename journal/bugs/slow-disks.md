# Sealing on slow disks

## The problem

With every disk held to 20 operations a second under the full load, a sync takes 0.5 to 1.2 s, and the horizon fell half
a minute behind. Nothing that a notary said left before all that it had saved was durable, so a seal took about six syncs
in a row: changes, lock and decision, first at the leader and then at the rest. The round timed out first, each wish
cost another sync, and the next height began with the short timeouts again.

## Options

| syncs in a row | how | verdict |
|---|---|---|
| 0 | Vote from memory | A power cut of the whole fleet could undo a seal that had confirmed a write. |
| 1 | Prevote before the changes are saved | After a crash a lock could be left whose changes nobody has, which stops sealing for good. It also needs a new argument against double prevotes. |
| 2 | Only votes and wishes wait, and writes run on another thread | Built. Every vote still follows all earlier saves, so the safety argument is the same. |

Timeouts had to stretch too. Going by how long seals have taken lets a leader slow them a little at a time. Going by one's
own disk fails when half the disks are slow, since the other half then gives up on every leader. So notaries say how slow
their disks are, and each allows for the slowest that a quorum needs.

## Figures

12 VMs with 2 cores, 20,000 events a node a second, every disk at 20 operations a second; `status` three times a second.

| | horizon behind, median | worst | seals |
|---|---|---|---|
| release 1, 60 s | 29 s | 57 s and rising | 2 |
| this, debug build, 110 s | 6.5 s | 8.1 s | 54 |

The horizon is 3.5 s of grace, two syncs for the seal and two more until the next, so 10 s holds up to about 1.5 s a sync.
The grace cannot shrink without changing what a valid header is.

In both runs every node was overdue for most or part of the time, since witnesses could not keep up with the blocks. Once the
limit was lifted, nobody was overdue within 4 s. Questions about the past took 0.1 s in both, from the page cache.

## Why nodes still go overdue

We timed each sync on ten machines at 20 operations a second. One takes 1.0 to 1.4 s, since a node's threads share the disk. The owner then
closes a block with each sync. A witness stores a backlog of each of its three logs with three syncs, one log after another, so a pass takes
3.5 to 8 s. Rows were 11 to 18 s old.

Syncing the three logs at once might bring that down to about 5 s. It would not end the lateness: a row waits for the block to close, for
the owner's sync and for a witness's, which is 3.3 s or more before any queueing, against a grace of 3.5. So we left it.
