# The archive under faults

By a tester who had not written it. Each line is one run of 12 real nodes at 300 events a second, with blocks of 25 ms and `--hot 10s`, on a debug build and a host with a load of 80 to 270.
Clients put a new prefix about three times a second, and asked `why`, `why-not`, `get` and `history`. In the end each confirmed write was read back at its own time and at present, and each complete answer was asked again.
S3 was SeaweedFS behind a proxy that could refuse, hang, pretend, cut, flip a bit, fail after the fact, or kill the caller before or after any request.

| seed, store | what was done | result |
|---|---|---|
| 6102, S3 | A lying owner with two lying witnesses. 236 false objects before and after the true ones: junk, empty, halved, flipped and another log's. A fault in a tenth to a quarter of the requests, and 41 kills at them. Then all four keepers of a log wiped in turn, and a node retired. | All 1,316 writes complete, and 151 answers with the same digest. A wiped node was whole 10 to 28 s after its kill. **A spare kept three archived files**, see below. |
| 6103, S3 | A fleet of 0.5.0 with blocks of 100 ms, upgraded node by node and given an archive while it ran. Then a retirement, and expiry with half of the deletions failing. | All 2,138 writes complete. 144 answers of 0.5.0 kept their digests. The first file left the store, and the 932 unexpired writes were complete. |
| 6101, S3 | Objects flipped twice, deleted, and a store that hung | A gap that names the archive, and a line in `status`. Complete again after 3, 3, 0 and 11 s. |
| 6101, S3 | A log's four keepers wiped together, and `accept-loss`. Then every copy of a retired node's log deleted, and `recover --trust-tail`. | 1,118 of 1,161 writes complete. The other 43 were after the end of the archive, and are a gap. |
| 6105, folder | Eleven nodes put back from a marked backup that was three files old, and `recover`. The twelfth was retired, and turned up after the fork had been archived. | 970 of 1,282 complete, which is all up to the end of the archive, and the rest a gap. The late disk's 77 writes of other nodes were given again. |

No complete answer lacked a write or changed its digest, and no correct node was called a liar.
The last run's judge also complained of the present state of nodes that were retired, or waited for the silent one. `get` has no present for those.

Equivocated and padded uploads, and a flood of 33,000 names, met only the keepers' tests in memory. Amazon's S3, Object Lock and a lifecycle rule were not tried.

## What was wrong

The first four were found by reading or were known, and were not run on the old build. [The decision](../decisions/an-archive-of-whole-blocks.md#when-the-disks-are-gone) has the options.

| bug | fix |
|---|---|
| Once no disk had a log's end, `accept-loss` gave up all of it, and `recover` went on from the backup, although the archive had the rest. | The witnesses first take the last archived files back. |
| A disk that turned up over `--hot` after a recovery was ignored. | Its writes are judged on a thread that may wait for the archive, and a keeper shows a branch that lies below its floor. |
| A liar whose upload was the only true one could hide it from a keeper on a new disk. That took a few hundred junk objects in its own folder, since 16 were tried. | Each keeper adds the catalog that it has checked in its own name, and a crowded folder is listed node by node. |
| A liar could pad its upload, with every hash right, so that it took hours to check and was too large for a question. | Such a copy does not pass. |
| A liar's empty object made S3 answer 416, and every keeper reported a failing store. Found by run 6102. | It counts as a wrong copy. |
| With the first fix, `accept-loss` still gave a whole log up once, in the test against SeaweedFS. It began while the nodes were starting, so probably no witness ran yet to be asked. | The commands refuse while none of a log's witnesses runs. |

The gap that once outlasted its repair by 33 s did not recur in four tries, and its build is gone. A store that had hung was tried again only after up to 30 s, which is now 1 s.

A spare that is released just before its keepers archive a file gets nobody to vouch for that file, and keeps its copy until it expires. That costs disk, and no data.

## Figures

`lab bench old --archive file://… --nodes 6 --rate 20000 --seed 6106`, with 30 ms added to each request. One run of a release build of `4ef9e61f`, from before these fixes, on eight shared cores with a load of 60 to 90 on the host.

| what | figure |
|---|---|
| 1,000 archived questions | p50 94 ms, p99 626 ms, none wrong or partial |
| The same with a hub down; the last minute | 96 and 508 ms; 125 and 413 ms |
| A wiped node until its copies are whole | 4.5 s, with only minutes of the full load to fetch |
| Catalogs, one for each file | 0.4 MB each. Four of them are 0.2% of a full file of 1 GB (extrapolated). |

A run on 20 nodes was given up while it wrote its past.

Sixteen loaded blocks of that run's archive were packed again. The last column takes the same gain off 12.7 bytes an event, and leaves the further 3.4 of 2,400 nodes as they are, since those are mostly signatures.

| form | size | CPU for a MB | bytes an event on 2,400 nodes (extrapolated) |
|---|---|---|---|
| As now | 100% | | 16.1 |
| Each page at zstd level 19 | 91% | 0.9 s | 15.0 |
| Each block as one frame, at level 9 | 87% | 0.07 s | 14.4 |
| The same at level 19 | 82% | 1.0 s | 13.8 |

None was built. Only the last reaches the goal of 14, for 13 µs an event, which is twice the goal for all of recording. Level 9 is cheap, but each read would unpack a whole block and pack its pages anew.
