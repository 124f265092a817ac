# A hub that falls behind

## The problem

On 2,400 nodes at the full rate, one or two running nodes were cut off in each of two runs, which spoiled a third to two thirds of the answers.

All four had 64 peers, as 16 nodes do. In the second run their machines were full, and their recorders waited for a core 60% of the time. The two that were cut off had reset 205 and 75 links.
A hub with 64 peers among 72 nodes on five cores showed the same within a minute:

1. Batches waited in the hub's own queue for longer than the hold time, so it reset links whose peers were sending all along.
2. Acknowledgements ride on those batches. So the hub also took its peers for slow, and gave up its own sessions.
3. Each reset withdrew 10,000 routes and brought them again, to 64 peers. Meanwhile it ticked more often than before, since 32,768 pending sends call for a tick, so few changes cancelled out.
4. After a stall it took all parked batches in one piece, and closed no block for as long.

## Wrong guesses

| guess | what showed it wrong |
|---|---|
| The rule that seals a head only with its notes | It excuses a row that is 7 s late. The local hub's blocks themselves were late, and 0.5.0 does the same. |
| Liars among its witnesses | The two that were cut off never changed witnesses. |
| The storm at a low rate was the same failure | Only in part. Each of the eight links that `changes` listed first had a liar at one end: such liars reset links for good, and each reset starts a hunt. That fleet was not run again. |

## Options

| option | outcome |
|---|---|
| Smaller windows for nodes with many peers | Not built. One message can cost one record or 65, so no count bounds the wait. |
| Log `Away` to start the hold times again | Not built. It would be false, and works only twice. |
| Send less to a slow peer | A flush covers all peers, so one slow liar would delay a node's messages to all. Not built. |
| **Park batches, take them in turns, and ask for renewals** | Built: `recorder/backlog.rs`. It needs no new message, so peers of 0.5.0 renew too. |
| Replays under `SCHED_IDLE`, or with a slice of 10 ms | On 20 busy nodes the recorders waited about 25%, or 5%, less for a core, and the network threads 25%, or 20%. The first once [kept killed nodes alive](../bugs/killed-node-lingered.md), and the second has no safe call. Not taken. |

## Figures

That fleet was asked for 9,000 events a second, over twice what it could record, for 90 s, and then for none. One run each, on a busy host. The builds differ in link-time optimization.

| | 0.5.0 | before | after |
|---|---|---|---|
| Resets under load; after it | 78; 13 | 151; 0 | 65; 0 |
| Events after the load, millions | 18.6 | 23.3 | 10.7 |
| Until all was quiet and nobody overdue, s | 41 | 46 | 36 |

At 5,000 events a second the reasons were counted. Before, the first 64 resets came 45 s into the load, and 165 of 224 were `Silent`. After, none of 44 was: all came from senders whose messages had waited a minute.

## The next run on 2,400 nodes

There was no storm of resets, and the routes converged. But one machine had 52% of its time stolen by its host. Its 15 nodes were overdue in turns, and two were cut off, so 76% of the answers were judged wrong.

- Of its 178 warnings, the longest wait was for copies in 119, for the seal in 42, and for the block in 17. Its nodes changed witnesses 458 times in six minutes, and a new witness has to catch up first.
- **Niceness had no effect on those machines**, and we do not know why. Replays waited 7.5 times as long as they ran, and recorders 7.6 times. Replays took 1.7 of the 4.4 cores that it got.

So replays now rest by themselves while their node is overdue and they are starved: `node/src/respite.rs`. Only that rule is tested. Its gain was not measured, since it takes such a machine.

## What is left

- A starved owner takes its own slow network thread for slow witnesses. Its patience grows only with the delay of its own timer.
- A hub that stays overloaded for over a minute has its links reopened. That is the only way to skip sends that are logged.
- Nothing is sealed while a snapshot is packed, at about 0.6 µs a tuple. On a twelfth of a core the hub was 15 s behind, and 18 s would cut it off. A snapshot that comes a few blocks after its position would end that, and needs a new format.
