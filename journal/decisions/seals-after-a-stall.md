# The seals after a stall

## The problem

[A stall made the next seals large, and they made the stall longer.](../bugs/sealing-did-not-come-back-with-its-quorum.md) A seal's changes go from the leader to 19 relays, and from each to 20 notaries, so they cross about 40 links in turn.
After 30 s on 2,400 nodes they have over 10 MB.

The seal's test fleet shows the same on slow links. `come_back` in `seal/tests/stalls.rs` pauses two fifths of the notaries. A cell has the time until the horizon was within 10 s for good, the most nodes that a seal passed by, and the megabytes sent.
Each is one seed, on 200 nodes.

## What each change gained

| link, pause | before | all changes | all but the time for the backlog | all but the notes in turns |
|---|---|---|---|---|
| 6 MB/s, 24 s | 4.8 s, 53, 264 | 2.8 s, 0, 162 | 2.8 s, 69, 244 | 2.8 s, 0, 164 |
| 4 MB/s, 24 s | 5.3 s, 126, 326 | 6.8 s, 0, 218 | 7.3 s, 147, 293 | 6.8 s, 0, 219 |
| 4 MB/s, 45 s | 6.5 s, 170, 588 | 3.5 s, 3, 300 | 1.5 s, 0, 304 | 17.8 s, 0, 425 |
| 6 MB/s, 120 s | 58.5 s, 200, 2,859 | 4.0 s, 0, 491 | 3.0 s, 0, 441 | 34.3 s, 0, 1,063 |

These runs ended 8 s after the horizon was back, and notes came at 1 MB/s. The last row then stalled again; see the wrong guesses.

1. **A seal gets time for its backlog,** by the mean age of the last table's heads. All notaries work out the same, and liars add less than a usual round. The allowance is at most half the backlog, so a leader that uses it up leaves a smaller one.
2. **A notary waits a third of that before it asks another relay.** Without this, 4 MB/s and 30 s took 22.8 s in place of 8.5, and twice the bytes. A relay also forgets a request that has been given up, which saved 5%.
3. **A leader waits up to 2 s for reports that a seal would otherwise pass by.** Without it, 600 nodes were back in 4.5 s with 316 passed by, and with it in 7.8 s with none. Before all changes: 11.5 s and 196.
4. **After over 32 blocks, heads go without their notes.** A seal cannot check that many headers, so such notes never entered the fleet's log anyway. The nodes then bring them in turns, which add about a third to each seal.
5. **About twelve notaries pass a complaint on at once,** and the rest after the next seal. It made no difference in these runs, which have few complaints. It cuts the messages for one from 397 to 12.

With 2,400 nodes at 40 MB/s and a pause of 45 s, the test fleet was back after 6.3 s, and the later seals passed by up to 30 nodes. That run had notes at 1 MB/s too, and ended before most had come.
**With a pause of 24 s the same build was not back after 90 s.** Its seals came 1 to 12 s apart while the notes filled the links, and 57 GB were sent. That build had the notes at a fixed rate, which is the second wrong guess below. The run takes an hour, and was not repeated with the notes in turns.

## Wrong guesses

- **"Enough time for the large seal is the cure."** After 120 s it took 34 s, and after 45 s longer than before. The old code had got small seals by accident, since each new leader proposed with few reports.
- **"Notes can come at a fixed rate."** At 1 MB/s, and at 256 KB a seal, they filled slow links and the sealing stalled again. The rate now goes by seals and by the fleet's size.
- **"Notaries that ask for whole ledgers add much."** Holding that back while the changes are on their way changed nothing, and was dropped.

## Not taken

A bound on a seal's bytes leaves nodes out, and the next seal's horizon then passes them by. Holding the horizon for them is a change of the rules that notaries check, and needs a roster format.

## The second pass: no seal grows with the stall

The first pass on 2,400 real nodes, at `89d485e1` with seed 7502111, was back 16 s after a pause of 30 s, and passed 69 running nodes by. A usual seal there had 550 KB of changes, which reached the notaries in 0.3 s.
So the links were not the limit, and **pieces through all notaries were not built.** The slow rounds in its logs were those of [notaries that checked one ledger after another](../bugs/a-notary-that-was-behind-never-caught-up.md).

- **Heads go without their notes** once the horizon is past its bound, if those are of over 8 blocks and all nodes' would pass 2 MB. That was so only after 32 blocks. It needs no new format, since a node could always excuse its notes.
- **The backlog's allowance is gone.** `Patience` takes its place: a round gets what the horizon is behind beyond 10 s, up to 5 s, and each seal halves that.
- **One function gives the deadline,** in `notary/deadline.rs`. What disks and congestion are measured to cost stays beside `Patience`, because it keeps the horizon within its bound, and `Patience` begins only past that. Timeouts also still grow by round.
- **A leader waits for reports** for two thirds of that allowance, but not in the first seal after an outage, which passes nobody by.
- Notaries no longer put off their reports to a new leader because the height is old.

| test fleet, one seed each | first pass | second |
|---|---|---|
| 600 nodes at 16 MB/s, a pause of 28 s: the largest changes | 2,636 KB | under 1,024 KB |
| The same with 8 s: nodes passed by | 19 | 0 |
| 2,400 nodes at 40 MB/s, 30 s, before the changes to catching up | not run | back after 13.5 s, 9 passed by, none at the start |
| 2,400 nodes at 70 MB/s, 180 s | not run | back after 1.5 s, 1 passed by, changes of up to 1,362 KB |
| `measure_slow_machines`: seconds behind at its six paces | 2.5, 3.9, 4.2, 4.7, 6.8, 34 | 2.5, 2.7, 7.4, 4.5, 8.9, 55 |

The pauses of 8 s began at different points of a seal. At 40 MB/s a usual seal of 2,400 nodes fills the links for a second, which is slower than the real machines.
Such a run now takes 6 to 8 minutes of CPU, since its machines share the signatures that they have checked.

**Cost.** In a fleet of thousands, questions about a stall of 10 to 32 s now read the nodes' logs, as those about longer ones did. The slowest machines fare somewhat worse, since a leader whose link is full for over 2 s looks dead.

The runs of 2,400 nodes end 15 s after the horizon is back, before most notes have come. The one node that was passed by is untraced.
On 240 real idle nodes, `slow_lost_quorum_outlasts_its_cause` was back within 4 s with nobody overdue. It was not run at its 1,500.

**Wrong guesses.** "Notes in turns add a third to a seal." At 2,400 nodes they made it 2 MB, and the run with 180 s had four changes of leader in 15 s. With at most 384 KB a seal it has one, and the notes take 90 s.
Another was that every late leader should wait for missing reports. With seven nodes and a slow disk, the wait for two dead ones put the horizon past 10 s. The wait now grows with the fleet.

## What is left

- A node that starts rebuilds its state only after it has seen a seal. That took 13% of a machine's CPU in the cold start, and `status` meanwhile still says what the node last waited for.
- A seal that takes 1.4 to 1.7 s at 2,400 nodes still leaves the next round too little time. To give it more would cost the margin for a lying successor.
- The liars that aim at complaints, fetches and timeouts are in the seal's test fleet, and not in `inquest lab`.
- Changes still cross 40 links in turn. Pieces through all notaries would make that two.
