# A budget for spare witnesses

This replaces the choice in [witnesses-under-overload.md](../bugs/witnesses-under-overload.md).

## The problem

28 nodes with 35,000 prefixes were put on one core, and all paused for 8 s, with no load. At `61cdbc7` their 112 copies of
logs had become 405 two minutes later, and every node was overdue. Each remedy for lateness made more of it:

| lateness | set off |
|---|---|
| no acknowledgement for 1.2 s | a spare, which fetches everything since the last snapshot, and replays it |
| no progress for 8 s | a dismissal, and so a place for yet another spare. The limit of six was on witnesses at one time, and not on copies. |
| a row that stood still for 20 s | its keepers took a live owner for gone, and each new keeper pulled the whole log |
| a keeper with a full disk | it did not answer the other keepers, so they went down the whole line |
| too few witnesses | connections to the whole fleet, twelve more every 250 ms |

The earlier entry said that an owner cannot tell a busy fleet from witnesses that dawdle together. That was wrong. The
seal has every node's row, and 5% of the nodes cannot make a third of the rows late.

## What we chose

- **Ask who is there.** A small question overtakes the blocks that wait for a witness. One that answers is slow, and is
  kept until others do better. Keepers ask an owner in the same way before they take it for gone.
- **Count copies, not posts.** A node that has no copy is enlisted at once only while fewer than five that answer have one.
- **Past that, or if all lag, look at the seal.** A spare is tried only if this node's row is late and not catching up, and
  two thirds of the rows are on time. Trials back off, and go four times further down the line each, since liars that
  dawdle together are neighbours.
- **No seal, no spare.** A spare is of use only once a seal names it. This stops the smaller side of a partition from
  copying everything.
- **An owner that runs late itself expects less of others**, as in Lifeguard (Dadgar, Phillips and Currey, 2018).

## Options, in the model

The model is the earlier one: for 50 s every witness gets 1.2, 1.5 or 3 times what it can do. Each cell has the seconds from
the end of the load until no row is late, and the copies sent of each block. With no waste it would take 10, 25 and 100 s.
Small messages now overtake blocks in the model, as they do in a node. The middle rows were working copies.

| owner | 1.2 times | 1.5 times | 3 times |
|---|---|---|---|
| `61cdbc7`: a spare every 8 s | 56 s, 4.7 | 117 s, 6.0 | over 240 s |
| a budget of five; a trial if two thirds of the rows are within 3 s | a seventh copy | | |
| also only if this row is twice as late as those | 15 s, 3.1 | a seventh copy | |
| also no spare until some have kept up for 1.2 s, and none while this row gains | 13 s, 3.0 | 50 s, 3.5 | a seventh copy |
| **also keep witnesses that get on for 2 minutes after the fleet was seen to be late** (`c13a98b`) | 14 s, 3.0 | 39 s, 3.0 | 117 s, 3.0 |

The wrong guess was that the start of an overload is the hard part. Most needless spares were taken at its end: some
witnesses are through their backlog and others are not, which looks exactly like one bad witness.

Seven dawdlers in a row are passed in about 27 s, against 32 s. Thirty that never acknowledge are passed in under a minute.

Weighed and not built: spares that refuse when they are busy themselves. "My own log is late" deadlocks when many nodes have
died, and the age of the blocks in a queue is the sender's word.

## Real processes

`a_starved_fleet_makes_few_copies_and_catches_up` lets each of 16 nodes run for a quarter of every 4 s, out of step with its
neighbours. Signals do that, so it does not depend on the machine's speed.

After 24 s of that, `61cdbc7` had 7 to 9 copies of each log, and the new owner had 4. With a period of 2 s, `61cdbc7` passed
too: it already excused its own pauses.

| scenario | `61cdbc7` | with this alone | with links kept through pauses too (`4a2d595`) |
|---|---|---|---|
| the pause on one core | 405 copies and all overdue after 2 minutes | 125 copies, and 7 to 9 overdue after 80 s | 112 copies, and nobody overdue after 15 s |
| 32 nodes under 5% free disk for 60 s | 128 copies became 217, up to 12 of one log | | 128 stayed 128, and nobody was overdue after 5 s |

Those are single runs, the new ones of a debug build.

## Real machines

260 nodes with 13 liars ran on 20 virtual machines of 4 cores, at 12,000 to 13,000 events a second. That took 70% of the CPU
before replays were drawn, and 81 to 88% with them. The machines differed in speed, so three were always full.
[recording-figures.md](../runs/release-1-recording.md#recovery) has the results. They changed two things.

- **Replay was not last in line.** At niceness 10, thirteen replay threads on one machine took a quarter to a third of its CPU while
  owners waited. A minute after the partition, one to three nodes were still overdue most of the time. Niceness 19, set on the
  running fleet, ended that within seconds. We had feared that replay would then starve. It took all that was left over.
- **One log got a seventh copy**, just after the partition healed. Two of its witnesses still seemed silent, so they did not count
  against the budget when a spare lagged. Now only a missing witness can be replaced on those terms, and not a slow one. That is
  our reading of the cause, and it was [wrong](full-disks.md#the-seventh-copy).

A node that seemed stuck after the full disk was the liar that withholds its log. It had given its witnesses nothing, and rightly
waited for an operator.
