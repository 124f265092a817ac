# Copies are pulled, newest block first

## The problem

A write is confirmed, and a head is sealed, only once three witnesses hold it. So whatever a replacement witness has to
do before it counts is time during which its owner confirms nothing. A full log is over 400 GB (the estimate in the
targets). Four other jobs also move blocks: an owner coming back to an empty disk, repair of a damaged block, a witness
coming back, and re-copying the log of a dead owner.

## Options

**A witness counts once it has the whole log** (commit 86d8c30). The simplest promise: a named holder has everything.

**A witness counts once it has everything since the last sealed snapshot.** That is all that an owner needs to come back.
The rest is fetched behind it.

All three witnesses were killed at once, and we timed the next confirmed block. These are the real machines on memory
disks, in virtual time with a 40 ms round trip and free CPU, and blocks of one record
(`cargo test -p inquest-proto --test copies measure_takeover -- --ignored --nocapture`).

| blocks of history | whole log | since the snapshot |
|---|---|---|
| 500 | 1.7 s | 1.6 s |
| 5,000 | 2.2 s | 1.6 s |
| 50,000 | 7.3 s | 1.4 s |

50,000 blocks are 14 hours. Thirty days of such tiny blocks would take about five minutes (extrapolated), and at full
rate hours. The test takes a snapshot every 12 blocks, which flatters the second column: a real, nearly idle log can be
4,096 blocks past its snapshot, about the 5,000 row of the first. 1.2 s of each figure is waiting to be sure that the
witnesses are silent.

Pushing blocks oldest first, with a window for each witness, was the first sketch and was not built. It needs the owner to
track each witness's position, and still leaves the four other jobs without a mechanism.

## What we chose

The owner offers only its newest block. Everything else is one request, "the block that ends in this head, and those
before it", and each block is checked against the one after it. That needs a store that takes blocks in any order, which
is why a file of blocks starts with a table of slots. Damage is then only a gap.

The cost: a named holder may lack old blocks for a while, so an asker must try the next one. An owner therefore keeps a
spare that has the whole log until three earlier in line have it too.

Older blocks were at first decoded in full (commit e02c0b7). Checking only their hashes takes 0.72 ms against 2.70 ms
for a block of 20,000 link records, and nobody reads their records then.

## What went wrong

A test of 24 random faults a run, with up to 20% of messages lost, failed on 8 of its first 300 seeds. Each
was a log that stopped sealing or did not get its third copy back.

- A witness that restarted, or whose acknowledgement was overtaken, could take back its word after the owner had stopped
  reminding it. An owner that is announcing closes no further block, so it waited for good.
- Two lost spot checks got an honest witness shunned for a minute, even in a fleet of four with nobody to replace it.

Reading the code again found a third: witnesses let go of a silent owner if the seal did not show it overdue. An owner
that died while sealing had stopped was dropped by all three, and its copies were never remade.

On real processes, a node whose log was lost everywhere came back as designed, but every question about it was partial.
The week of lookback reached into the lost part before anything else was read. We had tested that the log could be
extended, and not that it could be asked about.
