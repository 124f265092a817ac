# Data safety on roster format 5

Run by a model that wrote none of the marks, the planner or the runbook.

## Sequence 810655

`810655 retire:2 retire:0 restore-behind:2 rotate:1` needed `--trust-tail`, and no longer did once new clusters had format 5. Its test had been moved to the next seed.

Only the retired `r-2` has a write of `r-1`, with the seal of height 5. That seal proves the write if three of its five signers still have their keys, since two could be liars or misled.
The keys of `r-0`, `r-1` and `r-2` have ended. A certificate has the first five votes to arrive, and format 5 changes the messages, and so that race.

| format | seed | signers | with present keys | result |
|---|---|---|---|---|
| 4 | 810655 | 0, 1, 2, 5, 7 | 2 | A gap until the tail is trusted |
| 5 | 810655 | 0, 2, 4, 5, 7 | 3 | The write returns by default |
| 5 | 810656 | 0, 1, 2, 5, 7 | 2 | A gap until the tail is trusted |

All three are right. The test now pins each result with its count of signers.

## 5,000 fresh sequences

`INQUEST_SEEDS=57100000..57105000`, at `6918a969`, with empty notaries, lost racks and unlucky orders of starting among the steps.
**No write was lost in silence, and no complete answer had a stale value.** Seven sequences broke a lesser promise.

The judge used to stop at the first broken promise, which could have hidden a loss in those seven. It now looks at every write first, and they gave the same results again.

| seeds | what happened | verdict |
|---|---|---|
| 57103193, 57103367, 57103663 | A node was down through a marked restore, and kept its disk. A late disk led to a second `recover`, which put that downtime in doubt. | A needless gap, over a time in which the node logged nothing. The marks are lifted by then, so its restart looks like the others'. Not mended: each such exception that was tried [lost a write](../decisions/marked-disks.md). |
| 57103010, 57104291 | A retired node's write had one copy left, and returned only with `--trust-tail`. Until then it was a gap, under `LOST`. | As for 810656, no seal that is left vouches for it. The judge expects one while any witness has kept its disk. Why each has none was not traced. |
| 57102868 | A retired node had two histories with the same dates, and had dropped a key in only one. `get` was partial, and showed the key. | The drop is on the `BRANCH` line, which the judge does not read. A test now pins that. |
| 57104894 | `COPIES` went on listing a retired node that five disks had whole. | No loss. Untraced. |

## Cases on real processes

Of 95 scripted cases from earlier reports, 93 held at about `079e23f8`: 36 of 38 on losses and restores, and all 57 on answers and feeds. The other two were written before [marked disks](../decisions/marked-disks.md), and lack a step of the runbook.

| case | as written | with that step |
|---|---|---|
| `lost_empty_quorum`: five of seven notaries start empty, and the two sound ones late | It expects the cluster to go on by itself. But an empty notary votes only once four sound ones have answered, so sealing stops, `status` says `RECOVER`, and `get` exits 5. Nothing is lost or confirmed meanwhile. | After `inquest recover`, `get` exits 0 with the write. |
| `loss_disks_after_restore_with_hole`: eleven disks are put back without a mark, and named without `--backup` | It stops while it sets up. Such a recovery puts every log in doubt from its start, so `get` shows the old write and exits 3, where the case waits for 0. | It holds to its end with `inquest restore`, and also with `--backup` alone. |

## The runbook, after an upgrade from 0.5.0

Seven nodes were founded on 0.5.0, backed up, upgraded one at a time, moved to format 5, and backed up again. Every node took puts and drops of four keys between those steps.
Each of four runs then made two restores by the [runbook](../../docs/runbooks.md#restore-nodes-from-a-backup): three to all seven disks, a fifth of them empty, from either backup, started in random order.

| backup | restores | keys with their last confirmed write | keys lost, with a gap and under `LOST` | lost in silence, or beside a surviving keeper |
|---|---|---|---|---|
| From 0.5.0 | 4 | 77 | 35 | 0 |
| From format 5 | 4 | 71 | 40 | 0 |

`status` asked for `recover` once in each restore that had cost the notaries their quorum, and for no other step. The runbook needed no change.
[An earlier review](review-of-marked-restores.md) had followed it before format 5.
