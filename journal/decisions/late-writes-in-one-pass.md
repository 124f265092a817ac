# Late writes are read whole, sorted on disk, and judged once

**Problem.** A keeper gives a branch newest block first, and a branch can have more keys than memory holds. Restoring it in parts [gave other results at other sizes](../bugs/late-writes-came-back-in-parts.md).

| option | why not |
|---|---|
| Keep the parts, and mark every settled write | It mends the drops. Choices still come after what bars them, and early parts are still judged without the fork. |
| No cap | What stands is bounded by the state's limit, but drops are not. A week of jobs has hundreds of millions. |
| One pass over the branch for each range of key hashes | It needs no disk, but fetches the branch once for each part, and loses the order between parts. |
| One pass for each range of positions | It keeps the order. But 100 rounds over twice the cap take 200 passes. |
| **An external sort** | Chosen. |

The last writes go to a file without a name in runs, sorted by key. They are merged, judged in parts against one head of the log, and sorted again by position.
Folding the writes of one key had to become associative for that. Only the giving runs on the recorder's thread, 4,096 writes at a time, and it slows down with the witnesses as a client would.

| 12 nodes on 4 busy cores, dev profile | before | now |
|---|---|---|
| 1,000,000 writes | over 300 s at 3,200 a second | 10 s: 4 to read and judge, and 6 to give |
| 1 write, behind 4.8 million logged repeats | | 21 s |

**Saying so.** A gap that grows with each block would hold back every head, since a head waits for the row to show the admission. So the gap is admitted 4 to 20 s ahead.
With 2 s the node became overdue. A file lists the branches that are back in part, so the gap goes on after a restart.

**What failed.** Reading rows of repeats as a stream, and not record by record, gained only 15%, and was taken out. The time goes into small pages, each of which is read twice.
Logging fewer repeats gained more.

**Still unbounded.** The keys that clients write during one restoration are kept in memory, as are conflicts. Each part of 262,144 keys reads all repeats since the fork again.
