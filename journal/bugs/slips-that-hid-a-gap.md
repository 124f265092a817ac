# Names, clocks and times that hid a gap

In each case `get` exited 0 without a confirmed write, after `recover`. The tests are in `sim/losses/doubts.rs` and `seal/tests/plans.rs`.

| found by | trigger | cause | fix |
|---|---|---|---|
| The manual's limits | A node is left out of `--restored`, and its backup is the latest. | A newer disk counted as one that saw the end. | Only a node that ran through the outage, or whose disk reaches `--stopped`, vouches for the end. |
| The manual's limits | Clocks are still behind at `recover`. | Doubts ended at the era, before the dates of the lost writes. | They end at the operator's clock. If that is itself before the last seal, or over a day ahead, the command wants `--stopped`. |
| An independent test of restores | Fewer than a third of the notaries are named. | The others were looked at only if the names could have cost a seal. | One named node that last started with the notaries is enough. If none did, and nothing waits for a recovery, the command refuses. |
| The same | `--stopped` is an hour early. | Every later restart was ruled out. | It must lie in an outage, or after the last one began. |
| The test of sequences | The only named node is down, or still waits. | The outage was taken to last until a named node was back. | It ends when the notaries are back. If the names are too few to have cost a seal, any restart of any node may be a restore. A forgotten node is also given no row that it cannot have. |
| An independent test of these fixes | `accept-loss` signs an era before `recover`, which then lacks a name. | Outages before an era were ruled out. | One stays if a named node last started in it, and has no doubt there. |
| Reading | A fleet is founded anew with clocks behind. | Only the time before each log was in doubt. | All of it is, as for any second history. |

The first has the same bytes as a survivor of a power cut. So such a survivor now has a gap over the outage, unless `--stopped` is given. A gap is right in both histories, and a complete answer in only one.

| rejected | why |
|---|---|
| Tell a copied folder by its inodes | A snapshot of the volume keeps them. It would be one more sign of a restore, and no proof of survival. |
| Trust two unnamed disks that end together | One forgotten rack has those. |
| Date the era by the operator's clock | One fast clock would move the cluster's time for good. |
| Doubt every log whenever any node is named | `recover --restored r-1` after one replaced disk would make a gap of all time since the last cold start. |

**What is left.** If every clock, the operator's too, is behind by less than the backup's age, nothing shows it, and no end of a doubt would be safe. The node is under `LOST`.

**Two regressions**, found by an independent test of these fixes. A `--stopped` in the future put every log in doubt until then; it now counts only beside a clock that is known to be behind.
A true `--stopped` before a new founding was refused once the fleet had restarted; it is now left out, since a slip looks the same.
