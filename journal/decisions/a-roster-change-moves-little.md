# A roster change moves little

Duties were a function of one version. Seats went to every (n/c)th active node, and the ring was dealt host by host. So at 2,400 nodes, to retire
one node replaced 316 of 397 notaries, and to move the roster's first node reassigned 135 logs of about a terabyte each. The least possible is one
seat, and three copies for a node that leaves or six for one that joins.

| option | outcome |
|---|---|
| Seats and ring by hash rank | Stateless and stable, but hosts get their share only on average: of 7 seats, 3 can fall on one host. A new roster would not start with the present duties. |
| The roster lists seats and ring | The simplest to read, but 3 KB in each version that every tool must fill in. |
| **Each version's duties follow from those before** | Taken, from roster format 3 on. Version 0 and the upgrade keep today's. |

At 600 nodes on 60 hosts, with and without racks, a retirement now moves at most 3 copies, a new node 6 and a move 9, and each at most one seat
(`crates/roster/tests/duties.rs`). The price is that a chain's duties are worked out from its start, once for each version that changes a member.

Racks are notes of a version and no field of a member, since members are hashed as releases up to 0.3.0 encode them. A line of witnesses takes
one node of each other rack first. When racks are first named, the old ring has long runs of one rack, whose logs would all go to the same three
nodes. So a version that moves over half of the nodes deals the ring afresh.

The nodes that a version adds get under a third of the seats. They cannot run before they are listed, so more would leave the new notaries without a
quorum. At first they got none. A fourth rack then had no seat, and the loss of another stopped the sealing.

Two first tries failed older tests. Vacant seats went to the lowest numbers, so a node and all its witnesses became notaries, and a restore of the
notaries took every copy. And seven founders of twenty nodes stayed the whole committee. So a vacant seat goes to the number furthest from any notary's, and a fleet that doubles is dealt afresh.

`roster apply` retires nobody unless it is told to. A retirement is for good, and a list may have been cut short.
