# Recovering from full disks and partitions

## The problem

At 80% CPU, nodes were overdue for 68 s after every disk had been full for a minute, and a partition left seven copies of a log. We had
blamed reset links, which send whole tables again, and planned to pace them. We first timed each step of each thread on 180 nodes,
on ten machines of four cores.

| what we saw after the disks were freed | why |
|---|---|
| Hubs recorded nothing for 15 to 30 s | A failed write ended the incarnation. Restoring a hub and logging its resets took 2.5 s of CPU, and it got a twelfth of a core, since smaller nodes were already exchanging tables. |
| Replays took 16 to 31% of each machine meanwhile, at niceness 19 | Our reading: a core that runs only nice threads passes for busy, so other threads queue elsewhere. |
| Each hub that came back set off another wave of route changes | The waves lasted 70 s in all, and hubs went overdue now and then while packing a snapshot. |
| Every node told its operator of `accept-loss` | A new incarnation must store a claim at its witnesses, and their disks were full too. |

So the resends were long because of the restarts. We did not build the pacing.

## A full disk is a pause

| option | verdict |
|---|---|
| Restart less often, or only after a test write | Saves CPU while the disk is full, when there is plenty, and none afterwards. |
| Reserve space ahead | Only moves the moment. |
| Go on in memory, and send heartbeats | A span may leave out a logged send for two hold times at most. |
| **Hold still, and try the same write again** | Built. Nothing undurable has been signed, so the code for [pauses](links-through-absences.md) applies. |

A failed journal write is not repeated: the next try ends the block, which takes the journal's place. Other errors still end the incarnation.

A session used to be given up when its oldest unacknowledged message was a minute old, which would reset every link after a pause of that length.
The limit exists so that heartbeats cannot keep stale beliefs standing. A peer that lacks a message which was sent takes no later heartbeat, so
the limit now counts only messages that are yet to be sent.

Replays now run under `SCHED_IDLE`. They took 9 to 16% of the machines that had no idle time in the next run, which had other changes too.

## The seventh copy

We had guessed at silent witnesses of the nodes that stayed connected. In fact it was the owners that had been *cut off*: all three of their
witnesses seemed dead, and on healing they enlisted whoever answered first. An owner that hears seals again after a gap now looks at
its keepers' rows, and waits 20 s for those that are running.

Disks that fill one after another then gave 26 cases of seven copies. Two ways past the budget were too easy:

| a sixth keeper was allowed | now |
|---|---|
| when any one keeper had been silent for 1.2 s | when fewer than three answer, or one has been silent for 8 s |
| on a trial, 2 s after this node was seen to be late | after 12 s if the keepers' own rows are on time, and after 2 minutes if they are in trouble too |

A cap with no exception is not to be had. Three witnesses that die together need three more, and our first attempt, which waited 8 s for
the third, failed the test that a write is confirmed within 3.5 s of that. Five liars in a row could also keep a correct node overdue for ever.

## Figures

Ten machines of four AMD EPYC cores ran 20,000 events a node a second, 10,000 prefixes and 5% liars. Four questions a second came from an
eleventh. Each cell has the seconds until no correct node was overdue again, the most copies of a log, and the mean CPU before the fault. CPU
includes replays that were catching up. The load generator counts a storm's events towards its rate, so it adds less churn during one. Every
run is listed, and `tools/recovery.py` made the figures.

| code | nodes | freeze, 10 s | three times the load, 60 s | a tenth cut off, 60 s | all disks full, 60 s | disks full one after another |
|---|---|---|---|---|---|---|
| before (`a1bc8c2`) | 180 | | | 9 s, **7**, 100% | **65 s**, 4, 72% | |
| with only the wait for the disk, and idle replays | 200 | | | | | over 10 s: 17 s, **7**, 69%; over 18 s: 30 s, **7**, 90% |
| `3a3786f` | 200 | 5 s, 4, 85% | 20 s, 5, 92% | 12 s, 5, 96% | | |
| that, with cheaper replays | 200 | | | | 3 s, 5, 86% | over 18 s: 23 s, 6, 93% |
| `339fc70` | 200 | 2 s, 4, 89% | 55 s, 5, 94% | | **67 s**, 6, 96% | |
| `339fc70`, watched for 65 s after each | 170 | | | 8 s, 5, 71% | 28 s, 5, 87% | |

The 55 s is one node that was overdue in one reading; the others were done after about 21 s.

In the run of 67 s, a few nodes found room for a moment while the disks were full, ran on alone and reset their links. So a wave of route
changes followed, for 70 s. From 40 s on, one to three nodes at a time went overdue for a few seconds. Pacing
that wave is the next thing to try.

No complete answer changed, and no correct node was at fault. Questions failed or were partial only during the freezes.
