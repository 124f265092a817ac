# An archive of whole blocks

## The problem

Thirty days at the full rate take 2 TB on each node, and a new disk takes 6 to 24 hours to fill. No router has such a disk.
An object store can hold one copy for all, but moving history there means deleting copies, among liars.

## Which form

Both were built, and run on the same written past: 6 nodes, 10,000 prefixes, and the causes planted after a minute at 20,000 events a node a second.
The archive was a folder, with 30 ms added to each request and its bytes at 90 MB/s. All nodes shared three cores of a machine with a load of 75 to 150, so CPU times are high and waits are worse for the cold form than on a quiet machine.
Each wait is one cold command. The nodes were restarted three times, and five questions met uncached blocks. Digests were the same in every run.

| form, and bytes in one request | waits, s | requests of the first question, on all nodes | CPU to move 662 MB, all four keepers |
|---|---|---|---|
| whole, 256 KiB | 1.9, 1.9, 1.9, 2.1, 2.8 | 145 | |
| whole, 1 MiB | 0.9, 1.0, 1.0, 1.1, 1.5 | 48 | 49 s |
| **whole, 4 MiB** | **0.4, 0.4, 0.8, 0.8, 1.0** | 23 | |
| cold, 1 MiB ([patch](an-archive-of-whole-blocks-cold-form.patch)) | 3.8, 4.6, 4.8, 5.6, 15.6 | 119 | 990 s |

The whole form took 664 MB in the archive, 0.3% more than on the disk. The cold one took 492 MB, but that run did not count second uploads by witnesses that had tired of waiting.
Two of these files shrank to 40% and 51% when witnesses compacted them; their link flaps fill spans past the limit of the cold form. Under the standard load it takes 28%.

The cold form misses the target of 2 s, since each log on a trail rebuilds its spans in turn. It also has each keeper run the engine again to check an upload.
The patch rebuilds at the keeper that is asked. Nodes that only store and serve were not built: they would rebuild just the same, and add a role to the roster.

So the whole form it is, and it **misses the target of 14 bytes an event in a large fleet**: one copy takes 12.7 on 8 nodes, and 16.1 on 2,400. The patch is the way to a cheaper tier for the oldest weeks.

`lab bench old --archive --nodes 6 --rate 20000`, with 1 MiB and 100 questions, gave a p50 of 66 ms and a p99 of 877 ms, against 58 and 175 ms for the last minute. With a hub down they were 92 and 505 ms.
A wiped node had whole copies after 4.7 s, but its hot part was only minutes of the full load. Six to seven hours are 5.5 to 8 GB a log, which is 3 to 9 minutes at the refill's rates (extrapolated).
A trail in a large fleet has more hops, and no such run was made.

## Who may delete

| option | verdict |
|---|---|
| Keepers sign receipts, and copies go once a seal has them | Not built. It needs a new kind of row, and a keeper still should not delete on the word of two others, who may both lie. |
| **Each keeper reads the file back, and decides alone** | No message, and no change to the seal. It costs three more reads of each file, 1 MB/s a node. |
| One fixed name for each file, written once | A liar takes the name first. Each upload has a random name instead, and keepers take any copy that passes. |
| Multipart uploads | `object_store` cannot make them create-only. Pieces of 32 MiB cost as many requests, and resume. |
| Keep headers, directories and notes on the nodes | 41 GB a log, by estimate. Only the forks of the history tree stay, 0.4 MB a file, which spares a dozen requests in a row. |

A keeper that never had a file cannot read all of it in ten minutes. It first asks its peers, and takes a copy on a spot check only if none gives the blocks.
It does not wait for a silent peer, or one dead witness would keep every spare incomplete. That is safe because such a peer keeps its own copy, and nobody vouches for archived blocks.

Archived blocks look expired to replication, so the state machines have five small changes. The catch was in code that read the floor as "nobody can ask about this":
expiry measured age by labels that are gone, and restoring a branch would have passed over later writes. Both now tell the two apart.

A call is first answered from the disk. Only if it met an archived page is it repeated on a thread that may wait. With one pool, five old questions to a hanging store would have held up every write.

## The anchor

Each notary replaces one object with its row in a seal, in turns, so the fleet writes each seal once. At its start it hands that row to its own notary, which already halts on a later seal than its table.
The design had notaries wait for the store. They do not, since a store that is down must not stop recording. So an undeclared restore escapes if the store is down at that start, or the restored roster lacks the seal's version.

## Wrong guesses

- A policy cannot be the same everywhere. SeaweedFS 4.18 judges a listing by the object's name, and lacks `s3:if-none-match`. The printed policy has not been run against Amazon's S3.
- The benchmark's forty daily restarts took over 10 GB with full tables. With an archive it writes one file.
- With its own HTTP client, `object_store` would have brought `reqwest` and Unicode tables. Over the `hyper` that was here, it adds about 20 small crates.

## When the disks are gone

At first only a sealed head on a disk led into the archive. So the loss of a log's last hours cost all 30 days of it.

| option | verdict |
|---|---|
| The planner of `recover` reads the store | The operator would need a key for every log, and each of the planner's rules a second kind of copy. |
| A node fetches its own last files at each start | Gigabytes before it records, whenever a disk is replaced. And a node trusts its own disk more than a signature. |
| **At the command's request, the witnesses fetch the last archived file, back to a snapshot** | They then look like a later backup, which both commands already handle. On 12 nodes the commands took 17 to 32 s, with files of a few MB. |

A witness takes only blocks that the owner has signed, and that extend its own copy. The commands refuse while the store fails, since an era cannot take those files in later.

Notaries still do not wait for the store, against rule 6 of the design. An outage of the store would otherwise keep every cold fleet from recording, which is far more common than an undeclared restore.
That restore is not silent for good: when the store is back, its seal conflicts with the one that the notaries resumed with, and they stop. A test has this, with a second history that is longer than the first.
