# One replay for many steps

## Problem

Each vertex had its own replay, and each replay asked every sender again. A shuffle of 47,991 vertices ran 361,330 tasks, and
its check took 6.5 to 7.2 s of CPU. By task: `ToldSince` 1.6 s, `Replay` 1.3 s, `Interval` 0.5 s, `Sent` 0.3 s. The verdict took
another 3 s, mostly to look those findings up.

The floor is about 1 s on that machine: 4 µs to read a record, 6 µs to place and render its vertex, 4 µs to run a rule twice, and one
signature of 50 µs for each of 3,000 links.

## Method

A throwaway harness ran the walk, `serve` and the offline check on the folders of a stopped cluster of 64 nodes, on one thread, with the system's
allocator. The machine had a load of 100 to 600 on 32 cores, so times differ by a fifth from run to run. Counts are exact. No digest changed.

## Options

| option | result |
|---|---|
| Run the production engine over all of a prefix or job, on a grid of time, and delete the replay of one step | Not built. A prototype took 1.2 s for such a job. But it costs what the prefix did, and not what the answer shows: three vertices in a hunt pay for every offer of that second. The engine does not say which peers a rule found silent, so that needs a second analysis of the rules. And one unread worker would put all of the coordinator's steps in doubt. |
| Keep each step's replay, and share only each sender's list of sends | Not built. The replays alone were 1.8 s. |
| **Give the one replayer many steps** | Built. It reads only what those steps read, under any rules. The replay of one step is its smallest case, so there is still one checker, and it still opens the answers of 0.3.0. |

## Design

A **cell** is some steps of one block. In a small answer it is a send with the derivation and the receive that set it off. Where 256 vertices
are added at once, it is up to 1,024 steps of a block. Both follow from the graph alone, so neither a cache nor the order of pages picks them. Rules
and losses change only between blocks, so no cell spans either.

The replayer takes up each step where that step's own span starts, and follows each key once. It notes who has read each timeline. That tells it what to work out
again after a change, and tells the verdict which steps rest on an account.

**A cell only acquits.** Its accounts are compared on a blank graph, on any core, and once for all tries. The comparison stops at the first sign of a dispute.
The steps that rest on such an account are checked again one by one, so statuses and evidence are those of the step's own span.

| a lie that both ends of a cell could hide | what finds it |
|---|---|
| A belief outlives a reset, or a link runs out, and a later batch mends it | The link must have no reset, and its first commitment must last to the cell's end |
| A false trigger, or a false `replaces` | Each step's candidates are watched from its trigger to its record |
| A send is left out at a flush | Flushes are searched wherever another send was owed |
| A choice is allowed only later | It is checked where it was made |
| Two cells disagree on a link's order | All accounts go into one table of arrivals, and a clash reopens the cell |

Commitments strictly inside a cell are not read. So a sender that misdates one of those, and changes no belief by it, may be shown
with another of its commitments, or not be named by that answer.

The lie tests, a third of the simulator's questions and a third of the edit search's are asked again with whole blocks or with no cells, and must give the same answer.
`--edits 2 --reach 6` passed so, with 646,417 answers.

## Each change's own gain

The offline check of the shuffle, unless it says otherwise.

| change | before | after |
|---|---|---|
| Cells, on and off in one build: CPU | 4.6 to 6.7 s | 1.7 to 1.9 s |
| the same for a chain of 2,000 hops | 4.5 to 5.4 s | 2.4 to 3.0 s |
| the same for the effects of a withdrawal, 12,668 vertices | 3.8 to 5.3 s | 2.1 to 3.1 s |
| the same for a flip of 27 vertices: tasks of replays, accounts and sessions | 704 | 496 |
| An acknowledgement's signature is checked only if it would raise a doubt: `ToldSince` | 608 ms | 109 ms |
| A session's first receive shows only its batch: tasks | 166,315 | 136,042 |
| `effects` leaves out a key's span where a wider one has passed: `Interval` | 1,573 ms | 585 ms |
| A sender's records are read only where a send is near: mean proof of 30 `incident` questions | 1,534 KB | 1,464 KB |
| Signatures of sessions, and states upstream, are checked on all cores | not timed apart | |

`lab bench wide --nodes 100 --rate 0 --liars 8 --repeats 3` ran with all nodes and the asker on 8 cores that other work shared. With the other
changes of that day, its median wait went from 13.1 s (one run) to 6.6 and 6.8 s, and its offline check from 7.0 s to 1.6 and 2.1 s. Its round trips
rose from 10 to 16. Cells probably add some, since they wait for the whole graph, and steps in doubt wait for their cell.

## Wrong guesses

- A comparison went on after it had met a dispute, on a graph that knew no liar. It then read up to 1,024 batches to settle what the
  real graph never asked: 0.5 s in one `why`. It now stops at once.
- We took a pending cell as passed, to ask for what lies behind it in the same wave. That saved no try in these runs, since each
  later wave waits for another finding.
- We expected a third fewer bytes from placing times by blocks. Links are busy exactly when a step on them is shown, so it gave 5%.
- The simulator's second asking first used the liars' replies, which draw random numbers. It changed the run that it was to judge.

## What is left

- No function has over 5% now. A step costs 12 to 20 µs in a cell, and an account three tasks at its sender.
- Each try builds the graph again on one core, at 2 to 4 µs a vertex. A large answer takes four or five.
- Ten times the vertices take 15 to 16 times the CPU for a shuffle, and 12 to 15 times for `done` of a flat job.
- `done` for 20,000 tasks takes 160 µs a vertex. Its own replays run on one core, and each state upstream is a replay of its own.
- In a small answer, the senders' pages are now most of the check: the degree of a node for each hop.

## A reset in the same millisecond

Two of 3,500 fresh seeds, 7037339846 and 7037340691, gave other answers with cells than without. A step's own check takes its older conditions by time, so from the first record of the cause's millisecond.
A cell leaves out a condition that it has followed from the cause's position. In both seeds a link was reset in between, and only the single check met the data that one end had lost in the old session.

A cell that follows a reset within one millisecond now acquits nothing. A lie in such a sliver is still named only by the single check, although the step does not rest on it. To keep every
such condition would close that, but would add a replay for most steps of a large answer.

A third seed, 7037337908, only looked alike. A node that had lost writes was a gap in the trials once its notes were served, and none before. It is now one either way.
