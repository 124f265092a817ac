# What a spare witness copies

## The problem

A witness is replaced after 1.2 s of silence, and its successor fetched the whole log at up to 32 MB a second for each
owner. In the run of 2,400 nodes one machine wrote 56 MB a second for two minutes, and four disks filled. The copies then
stayed until they expired, although most of the silent witnesses were back within minutes.

## Options

| rule | why not |
|---|---|
| Wait longer before enlisting a spare | Writes and seals wait for the third copy. |
| Each spare waits a fixed time before it backfills | It cannot know that it is the second or third replacement, and the log is down to one old copy. |
| A spare deletes its copy when the owner releases it | A lying owner could have its only correct keeper forget sealed history. |
| **The owner says when to backfill, and earlier keepers say when to delete** | |

Only the last was built.

## What we chose

A spare fetches back to the last sealed snapshot, as before, and 8 MB beyond, so that a small log is simply copied. It goes
on only when the owner has been short of one whole copy for 5 minutes, or of two for 30 s. All of a node's backfill shares
8 MB a second. At that rate a copy of 30 days takes about a day (estimated from 300 kB a second), so the wait adds little.

A released spare asks the three sealed holders whether they keep everything that it has. It deletes its copy if all say so
and all come before it in the owner's line. So the first three in line never delete, and two keepers never delete on each
other's word.

The cost: for five minutes a log's older blocks have three copies in reach, the owner's among them, where they soon had four.

## Measured

Eight real processes at 20,000 events a second, with logs of 76 to 94 MB. One was killed for 20 s. Its three replacements
stored 17 to 25 MB each, where they would have copied the whole log, and had deleted that 62 s after it was back.

That run also showed two spares that nobody needed: they had answered before the one ahead of them. An owner now gives
that one 200 ms.
