# Two processes with one key

## The problem

A restored backup is started while the original still runs, or a machine is replaced and its old self comes back from a
pause or a partition. The seal picks one history, and the other's unsealed writes went with it, confirmed or not. In
`a_replaced_node_whose_old_self_returns_loses_no_confirmed_write`, the first case lost 113 confirmed writes. With claims
switched off, `a_twin_that_starts_among_urgent_writes_loses_none_of_them` loses 46.

There were two holes. The old process went on confirming after the new one had read the witnesses' tails. And a process
that was cut off from its witnesses confirmed with spares, which no seal named and its successor had no reason to ask. The
second needs no twin at all: it is enough that the machine dies before the partition heals.

## Options

These were settled by cases, and only the last was built.

| rule | why not |
|---|---|
| Confirm only what is sealed | Every write would wait one or two seconds. |
| A witness refuses the older incarnation | Incarnations are random, and have no order. The old process would also just move on to spares. |
| Fence an incarnation for good | If the newcomer dies, the original is shut out until it restarts. |
| Confirm with two named witnesses and a spare | A starting node goes on with one answer after 30 s, and that can be the third. |
| Carry the loser's inputs over to the winner | They would get other times, and could overturn later writes. |
| **Confirm with all three named witnesses unless one holds a claim, and otherwise by the seal** | |

## What we chose

This is Vertical Paxos, with the seal as the master that says who the acceptors are. A claim is the number of blocks that
the starting node will go on from. It needs no identity and no expiry: once the sealed head is past it, the claimant's log
either is the sealed one or can never be. So a node's own claim is void just when it starts to record.

The price is in partitions. A node with neither a quorum nor its three witnesses logs writes and acts on them, but confirms
them only after healing. No rule can do better, since the other side may replace that node without hearing of them. The
loss of a witness costs one write a seal's wait, and a restart costs one more round trip and two syncs at each witness.

A lying witness can report a claim that nobody made, and so send writes the slow way. It is dismissed after 8 s of that.

## What is left

If all three named witnesses change within one seal, while a twin that has not seen that seal is given a later tail by a
liar and can reach none of the new three, nobody holds its claim. Closing that needs notaries to know about incarnations.

That last guess was wrong, and the 30 s were a hole of their own: see [never-give-up-on-a-timer.md](../decisions/never-give-up-on-a-timer.md).
