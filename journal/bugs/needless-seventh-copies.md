# Seventh copies that nothing needed

A log has at most six copies (P30). But a write needs three witnesses, so an owner whose three fall silent takes three spares, and that makes seven.
That is of use only if sealing goes on without the three. History runs showed seventh copies where it did not: in 1 of 174 runs on CI's seed, and in 4 of 39 on others.
The dates of the copies' files told when each spare was enlisted.

| how it came about | how we knew | fix |
|---|---|---|
| The three died with the quorum. The owner got the last seal 2 s later from another notary, and took it for a new one. | CI's upgrade run made all its copies at one instant, 2.1 s after the kill. Nodes do not log when a seal comes, so this is inferred and staged. | A seal is dated by its own time, counted from when the two before it came. |
| They lagged first, and then died. A seal from between passed for one from after. | Staged | The seal must be from after each was found silent. |
| A partition of 3 s healed, and a quorum connected before the witnesses did. | `halves`: copies 1.2 s after the healing | After a break in the seals, silent keepers count as live for 3 s. |
| The whole fleet came back. Every row of the first seal was late, so the witnesses seemed gone. | Staged, by accident | The same |
| The owner's disk damaged a block that had no copy. The witnesses had stored the blocks above it, and kept them in case a late report sealed them. | `damaged-backlog`, on four seeds | A tail above a hole gives way to a later block, as if the owner [insisted](../decisions/when-a-witness-may-drop-blocks.md). An owner counts no copy with such a hole, so no report rests on it. It is still kept aside. |

Each has a test in `crates/proto/tests/copies`. The fourth and fifth copies come as soon as before.
Only an owner that has truly lost three witnesses, just after a break in sealing, waits up to 3 s longer.

| not taken | why |
|---|---|
| Wait for two seals after the silence | Every real loss of three witnesses would take a second longer, and two old seals can come together. |
| Compare the seal's time with the owner's clock | Seals run slow for a while after fast clocks. Differences over three seals need no common clock. |
| Let a new incarnation insist at once | It would also displace tails that were reported. |

## Left

Three witnesses that are full or silent while sealing goes on still mean seven copies. So do three that have acknowledged a tail which its owner then lost.

`damaged-backlog` still made seven copies on seeds 34553816 and 5120001. In the second, the witnesses gave up their tail only 18 s after the owner's new start.
They took only a later block as its successor, but a node that resumes its links keeps its log time for its first block. They now also take the block that follows a starting process's claim.
`a_block_that_nobody_has_makes_no_seventh_copy` failed with such a block before that.

History seeds 5120004 and 88100 showed seven copies for over a minute after such a fault, since every spare lingered for that long. From the third spare on, none does now
(`the_seventh_copy_goes_within_seconds_of_their_return`). If three witnesses fail again at once, that spare copies the recent blocks anew.

## Why six cannot always hold

Cut three witnesses off from their owner and a quorum. The owner must go on confirming writes (P29), and a write needs three witnesses, so three more disks get a copy.
The first three cannot tell the cut from the death of all others, in which case theirs are the only copies, so they must keep them (P2). With the owner's that is seven, in any design.
Each further cut that takes a witness adds one. Full disks can be reached, but may delete nothing until three others hold all of the log, which again makes seven for that time.

## Later runs

History seed 7310064 is that case. A fault killed two witnesses and a spare together, and started the notaries again before them. The seventh copy went 2 s after their return.
The judge knows the case only in a record with an overload or a quarantine, and was left so. Seed 7310082 passed when it was run again.

Random outages in memory found another case, with messages delayed by up to 150 ms. Two nodes at a time go down, and a log gets a seventh copy although three of its keepers run.
It is not traced. By reading, an owner gives a former spare only 200 ms to answer, asks a dismissed one ever more seldom, and forgets its spares when it restarts.
It was [the first of these](a-quicker-spare-took-the-turn.md).
