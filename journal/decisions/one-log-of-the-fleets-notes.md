# One log of the fleet's notes

## The problem

Eleven answers from 2,400 nodes were dissected. Two thirds of their bytes were every node's chain of notes: 10 to 16 MB, of which a `why` used the links and two notes.
Notaries kept only 20 minutes of those chains, so an older question read 2,400 logs.

## What was built

Notaries file each seal's notes by topic in one log, and sign its head. [The format](../../docs/formats.md#the-fleets-notes) has the bytes, and `crates/log/src/notes/fleet.rs` the outline.

`cargo run --release -p inquest-log --example fleet_notes`, one run each, on busy cores and without link-time optimization. Disk is extrapolated from 4 to 10 minutes.
The liars are 5% of the nodes, and fill every block's notes.

| | 2,400 nodes | with liars | 10,000 nodes | with liars |
|---|---|---|---|---|
| CPU for a seal: mean, most | 6.8, 55 ms | 25, 200 ms | 25, 255 ms | 94, 717 ms |
| Added to a ledger | 0.9 MB | 2.7 MB | 3.5 MB | 7.9 MB |
| A notary's disk for 30 days | 24 GB | 80 GB | 77 GB | 256 GB |
| A quiet prefix: now, earlier | 5.5, 5.1 KB | 9.7, 14 KB | 12, 9.3 KB | 16, 25 KB |
| The busiest prefix | 21, 48 KB | its node often lags | its node lags | its node lags |
| Who has sent to 11 nodes | 4.8, 5.6 KB | 8.2, 12 KB | 8.6, 8.4 KB | 13, 23 KB |
| All links, which an asker keeps for a segment | 178, 164 KB | 171, 166 KB | 707, 664 KB | 667, 671 KB |

"Earlier" is a closed segment a few minutes back. Day 29 was not written. It adds four pages of contents, of under 1 KB each, and reads one volume from disk.

In the whole protocol (`--example scale -- 600 6`), the leader went from 5.1 to 5.8% of a core between formats 3 and 5, and a notary from 2.5 to 3.0%. The second run was profiled, and format 5 has other additions too.
Signatures take two thirds of all that the nodes spend, and this log a thirtieth. Taken linearly, the leader of 10,000 nodes needs over 80% of such a core without this log, and the log adds 2.5 points.
**So half a core is still not met, and two chains for each node would not help.** Those were not built: they would save those points, and leave old questions reading every log.

## Decisions

Only the chosen options were built. The others' figures are estimates.

| question | chosen | rejected |
|---|---|---|
| How to file | Segments, each with a snapshot and its changes. A segment ends when its changes are as large as its snapshot. | One map from each topic to a chain of pages: a hash for each change makes 190 GB, and quiet topics keep old pages from expiring. The packer of nodes' logs: its state would have to travel too. |
| The open segment | Runs that are never changed, merged by size, so askers keep them between seals | One tree for each seal: a question reads 60. One tree that is rebuilt: nothing can be kept. |
| A notary that lacks the builder's state | There is none. The open segment travels in the ledger, and the seal has its hash. Whoever gives a seal gives the state, or is shunned. | Fetching it apart, and voting for a break meanwhile. Liars could then force breaks, and votes would depend on what each notary holds. |
| Late notes | They enter with their head or never. Otherwise the node *lags*, for good. | Letting them in for 18 s. A liar could show one thing in its log, and later another here. |
| Floods | Each node runs up a debt, and the fleet's rate pays all debts in equal parts. | A fixed rate for each node. The busiest correct one needs 300 times the mean, and 120 liars would each get that. |
| `recover` | It begins a new log. Earlier times are read from the nodes' chains, as slowly as before. | Carrying the log over. `recover` is for notaries that have lost their disks, and the volumes with them, so earlier answers would have had gaps. The log may also describe a branch that was given up. |
| Who keeps old volumes | Every notary | A dozen for each volume. It would save 97% of that disk, which is 2% of a busy node's. |

## A leader could leave out notes

No signature covers a report's notes, so nobody could tell a leader that dropped them from a node that sent none. Complaints cannot settle that: a lying node can give the leader a report without notes, and the others one with them.

In format 5 a head is valid only with its notes, or with a `Holding` for the same head, which the node signs when it has none to show. That needs no new message, and no signature in the usual case.
A row that has been overdue for twice the grace needs neither, so a mistake here delays a head by 7 s at most.

## Wrong guesses

- Each roster version was made to bring a checkpoint, in every format. Compacted blocks are rebuilt with their notes, so those of 0.5.0 no longer gave their signed heads. The tests of `cold` showed it before any release. It is now only so in format 5.
- Whoever follows a seal was thought to have its volume. But a notary can vote, and then jump to that seal's ledger, which lacks the closed changes. A lying leader could have made all do so. A notary that jumps now makes the volume from the changes that it voted for.
- A lag first ended as soon as the node's debt allowed. Flooding liars then began and ended one at every seal, and each question read those entries: 44 to 117 KB for a quiet prefix, against 5.
  Now a lag that begins within a minute of the last lasts a minute. That alone brought it to 10 to 14 KB.

## What is left

- If every notary loses a volume, questions about its minutes are partial until it expires, although the logs have all that it said. Notaries could vote to move `since` past it.
- Liars that lag on purpose make each routing question read their logs, as they could before.
- Leaves are not compressed. The links would take about 94 KB.
