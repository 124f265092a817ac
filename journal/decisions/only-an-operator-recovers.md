# Only an operator recovers from a rollback

## The problem

In 0.3.0, notaries that had lost their last table went on from an older one by themselves. Each notary, witness, owner and asker then
guessed what was missing, from timestamps and from keys that might be stolen. That took 28 files, and nine of the 35 known issues came
from it: lost writes, an unconfirmed tail that was sealed, complete answers over lost time, and a rebuild that stopped sealing for good.
Each earlier fix had added one more kind of hearsay (`notaries-on-old-disks.md`, `disputed-heads.md`, `new-keys-erased-a-rollback.md`).
The cause is that the cases look alike to a node. Only the operator knows which disks were restored.

## The design

Notaries wait for a table or halt on a conflict. `inquest recover` surveys the fleet, and one pure function (`seal/src/recovery`) makes
an era of it. `docs/design.md` has the rules. etcd, CCF and CometBFT also leave this step to an operator.

| choice | rejected | why |
|---|---|---|
| The roster has the table's hash, and one notary is given the table | The table in the roster | By estimate 3 MB for 2,400 nodes, in every saved answer for good. If the table is lost on the way, a second `recover` mends that. |
| The survey asks for links in rounds | One survey | One round cannot tell a prefix from an abandoned branch. Further rounds find a fork to the block, so a liar cannot hide a replaced past behind a made-up restart. |
| The branch that the owner is writing wins | The one that ends latest | With clocks behind, that is the lost one, and every running node would have to give up its log. |
| The owner's own unsealed tail is never taken | Any tail under the present key | It may have no copy, or be too large to copy. A running owner gets it sealed itself. |
| A row that only a table has is dropped if its owner was restored | Always extend the best table | The owner would wait for blocks that nobody has, and `accept-loss` would cost it its whole past. |
| Without `--backup`, each restart of a restored log is a doubt | Ask the operator for the times | The default must be safe. A lost seal narrows it to one restart. |
| A row that went back between two vouched seals is a conflict | Only headers conflict | Otherwise a second history that has grown past the first hides from a lone late node. |
| Losses are a statement of their own | A field of `Holding` | A holding is tied to a new head, and the owner offers none until the loss is sealed. |

## Wrong guesses

- I took "more than f unrestored nodes saw the last seal, and none has a conflict" to mean that no second history was sealed. The plan's
  table of cases showed otherwise at once: with clocks behind, the second history is lower and earlier, so nothing conflicts. It
  now also counts restored nodes that sealed without reaching the last seal, and a kept branch that ends after a sealed one.
- The first plan gave every log a doubt when `recover` was run twice with nobody restored, since no seal of the unused era had been seen.
- I expected notaries on old disks always to wait. From 60 nodes on, guests have the last table, and sealing resumes unaided.
- I ended a restart at the first block of the new incarnation, and every simulated test agreed. With real processes that block was dated 1 ms after
  the one before, so the restart missed the time of the outage. It now ends at the second block.
- Two nodes that had been down since before the backup counted as having seen the end, since they followed the second history. 40 confirmed
  writes went without a gap. They now vouch only if they had seals that the backups lack. Doubting whenever they have restarted would
  give gaps in every cold restore, and still miss nodes that were cut off.
- A surviving notary's table replaced the only rows that vouched for a restored log under a rotated key, so the plan dropped the whole log.
  A node now also shows the row that it started with.

## What it costs

- Founders that sealed alone used to join a sealing fleet quietly. Their seals are a true conflict, so the fleet now halts until `recover`.
- Every restored log gets a doubt from its head to the era, unless `--stopped` says that the last seal that anybody saw was the last.
- A lying witness can show a tail to the survey and then withhold it; the simulator met that within 100 seeds. The plan now leaves a lone tail to its
  owner if another keeper has enough. If none has, the operator quarantines that witness and recovers again, naming the owner.

## Survivors that follow the new seals vouch for nothing

An independent test lost confirmed writes with no gap, even with `--stopped now`. Two of seven nodes went down after the backup, the other five
confirmed more and were restored, and sealing resumed from the survivors' table. The survivors then counted as having seen the last seals.

A flag in memory, set if a node's first new seal followed the one on its disk, caught only survivors older than the backup, and a restart cleared
it. It is gone. Once restored nodes have seen new seals, the plan now assumes a second history whenever a quorum could have sealed without the
survivors. The price is a gap over the restarts of restored nodes, also where the table that turned up really was the last.

## The safe side is the default

If sealing had not resumed, the plan took the survivors' last seal for the end, and `--stopped now` was the way to be safe. Survivors that were
cut off look just like survivors of a fleet that stopped, so the simulator lost a confirmed write with no gap. Now the end is unknown whenever
a quorum could have sealed without the survivors, and `--stopped` is the way to avoid the gap. It counts only if no further seal was due by then.
The price is a gap over the outage in each restored log. Logs of survivors stay whole.

| also found by reading | cause | fix |
|---|---|---|
| `--trust-tail` took branches that no plan had printed. | Only the latest branch was listed, and a trusting run listed none. | Every branch is listed, by the trusting run too, and one that turns up while the operator reads is asked about again. |
| A lying witness and leader could seal the head after a loss without its admission. | The owner held back its report, but witnesses get every signed head. | The first block of an incarnation is signed only once the row shows the loss. That costs a seal after `accept-loss`. |

A simulator seed then found an era that began a restored log at a head whose only copy lacked three blocks in the middle. The copy was taken because
it linked to a sealed head, which nobody had either. The owner waited for good. A keeper now says whether its part has a snapshot, and a restored owner
is given only a head that it can rebuild.

## Restored notaries that took a newer one's table

With clocks behind, a second history is lower and earlier than the lost one in every row. After a cold start beside a newer notary, the others take its table, and nothing conflicts. Most nodes
then waited for logs that nobody has, and `status` gave no `RECOVER`, so an operator would have accepted their loss. The simulator's operator had hidden it, by also reading the nodes' own messages.
Both now use one test: more notaries than a quorum can spare lack their sealed logs.

A keeper that shows a log to the survey and then withholds it looks like one that is slow and has the only copy. That is among the manual's limits.
