# Doubt is the default

## The problem

`recover` looked for signs of a restore, and called whole whatever showed none. An independent test of restores, on real processes, hid confirmed writes three ways.
In each, `get` exited 0 without the write.

| how it showed | cause |
|---|---|
| The fleet was restarted once more just before `recover`. | The only sign of a second history was a flag in memory, "has seen a new seal in this run". |
| A node that had begun anew on an empty disk was restarted once. | The time before a log was doubted only if the log had no restart. |
| One name was missing from `--restored`. | A node that was not named counted as a survivor, even beside a lost seal from the time in which its log says that it was down. |

Reading found more of the kind. The survey listed 16 restarts, and none below a hole. An emptied node that was down at `recover` got no doubt about its start. A lost seal narrowed the
doubt to one restart, although there can be two restores. With clocks behind, only the last restart was doubted up to the era, so one more restart hid the dates between them.

## The design

A node that goes on from an old or empty disk begins an incarnation. So a log can have lost a branch only at a *break*: its start, a restart or its end. The plan lists all breaks, and
takes one out of doubt only by a proof (`seal/src/recovery/{outages,doubts}.rs`):

| a break is whole if | since |
|---|---|
| The operator's times rule it out. | Only the operator knows them. |
| A surviving copy of the lost history parts from the log after it. | Both histories have it. |
| Every restored node is still behind the last seal, and no outage has ended since their seals last had a survivor's row. | No second history went on from it. |
| Its node is not named, and outlasted the restored nodes in that outage or a later one. | Its disk has something that theirs lack. |

An *outage* is a time in which the logs of a quorum of notaries, less the liars, have a break. From a log's first unproven break after an outage, all time up to the era is in doubt, unless `--stopped` bounds it.
What nodes keep in memory now only narrows doubts, so a restart can only widen them. `around`, `unless_undated`, `may_be_new` and two exceptions in `is_last` are gone.

| rejected | why |
|---|---|
| Save the flag on disk. | A backup has it too. |
| Treat every node as restored. | A survivor that saw the last seal must have no gap. |
| Refuse if a name seems to be missing. | The node may really have been down. A doubt is right in both cases. |
| Doubt all time since any restart of a restored node. | One upgrade three weeks ago would make three weeks a gap. |
| Let the absence of an outage prove a restart whole. | Notaries that were cut off log no break, and can be part of the second quorum. So that only keeps the doubt short. |

## Tests

`sim::losses::doubts` crosses old and empty disks with up to two more cold starts, a forgotten name and clocks behind. `plans.rs` has the single cases.

## What it costs

- Without `--backup`, an earlier cold start within the retention cannot be told from the restore, and the gaps begin there. The plan says so before it is signed. Answers still show what the log has, beside the gap.
- Without `--stopped`, the whole second history is in doubt, even beside a lost seal.
- If no disk survived, the time before each log is in doubt, until that has expired or a late disk shows the same start.
- A survivor gets a doubt from a cold start that follows the restore. That looks like a second restore with its name forgotten.

Two pairs of histories still leave the same bytes. They are among the manual's limits.
