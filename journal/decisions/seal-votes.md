# Agreement among 397 notaries

All-to-all votes at 361 members had cost about 80 ms of CPU a member for each block, before any head was checked
([starting-point.md](starting-point.md)). The budget was a mean of 3% of a core for each of 2,400 nodes.

| choice | taken | not taken, and why |
|---|---|---|
| Malachite layer | The driver, which is synchronous and holds the locking rules | `core-consensus` expects gossip of every vote and its own log replay. Its macro also carries on after a failed write. |
| Votes | The leader collects them and spreads a certificate | Aggregate signatures need a second key type in the roster. |
| Ending a round | Unsigned wishes from all to all, only after a failure | Signed timeouts sent to the next leader are linear, but fall out of step when that leader is dead too, and after a cut. |
| Leader | Stays until it fails | Rotation gives liars 30% of the turns, and opens a connection between every pair. |
| Spreading | Each notary pulls from the relay that served it last | In a fixed tree, a bad relay delays its followers at every seal. |
| Time | Each notary checks it against the median of all notaries' clocks | Against its own clock, a wrong clock acts as a crash, and 12 crashes is all the slack there is beside 120 liars. A median of signed vote times lets the leader choose which 265 count. |
| A wiped notary | Votes only in rounds that enough others deny having reached | Waiting for two more seals never ends when the whole fleet starts cold, or when its vote is needed. |

The options not taken were weighed on paper. The one taken sends 25 messages a second from a notary at 2,400 nodes, and
1,200 from the leader. A start costs a round or two: the first seal came after 120 ms at 20 nodes and 420 ms at 2,400.

## What the tests found

- A leader that took each head only after a complaint was never replaced, and every complaint went to all notaries. Now
  complaints from a third of the committee end its term.
- We guessed that a node could redraw its two notaries until it had a correct one. With 120 bad notaries at 2,400 nodes
  the unluckiest row was 13.3 s behind (`4a8231f`). Reporting to ten at once after one failure made that 5.8 s (`e751906`).
  The fleet of 600 had hidden it, at 5.1 s.
- The first seal after an outage passed by nodes whose heads were still in flight, and marked them late.
- A node can learn of a seal before its notaries do. They dropped its next report, and the horizon slipped by a seal now
  and then (2.9 s against 2.4 s in one seed of eight). They keep such a report now.

We checked that the fork test can fail. With the waking rule off, it reports a double vote. With locks ignored by leaders
and voters, it reports a fork. With locks ignored by voters alone it passed its 30 seeds, so that rule has its own test in
`tendermint.rs`. At `4a8231f`, 1,000 seeds each of the fork, cold start and wiped notary tests passed.

[bad-leaders.md](../bugs/bad-leaders.md) is about who leads next.
