# The seal's protocol, as built

The details behind [seal-votes.md](seal-votes.md) and [bad-leaders.md](../bugs/bad-leaders.md), at release 0.2.0.

## What a seal says

| field | meaning |
|---|---|
| time | Always increases. Near the median of the notaries' clocks: within 0.75 s, or 1 s at 2,400 nodes, and more in later rounds. A minority of wrong or lying clocks cannot move it further, and a notary with a wrong clock still votes. See [Time](../../docs/failures.md#clocks). |
| horizon | The least `closed` time among the active nodes that are not overdue. Never decreases. A node is overdue once its head is 3.5 s behind the seal's time (`2.5 × block_ms + seal_ms`), so it holds up only its own row. The first seal after more than 10 s without one counts nobody as newly overdue. |
| row: head | The node's signed [head](../../docs/formats.md). |
| row: holders | Up to 9 nodes that keep a copy, on the owner's signed word: its witnesses, then earlier ones. |
| row: late | The last 8 spans of time that the node sealed more than 10 s late, and after the horizon had passed them. |

Without a quorum the horizon stands still. Recording goes on.

## How a seal is made

1. A node reports each head to two notaries drawn by lot, with the proof that it extends the sealed one. They pass
   reports to the leader in batches.
2. The leader sends a header to every notary, and the changes to its relays: 16, or the square root of the committee.
   Each other notary fetches them from the relay that served it last, and asks another after a short wait.
3. Each notary checks every signature and extension, rebuilds the header, saves the changes, and sends its prevote to the
   leader. The leader spreads a quorum of prevotes through the relays, and then a quorum of precommits: the certificate.
4. Every 1 or 2 s, a node gets its own row with the certificate and a hash path.

This is Tendermint with the leader as collector. [Malachite](https://crates.io/crates/arc-malachitebft-core-driver)'s
driver decides which prevotes and precommits a notary may cast. Transport, round changes, leaders and storage are in
`crates/seal`. Every interval is in `crates/seal/src/intervals.rs`.

A leader stays until it fails. A notary that gives up on it sends every notary an unsigned *wish* for the next round,
joins a wish that a third of the committee shares, and moves on when a quorum does. Those that failed before, up to half
of the committee, come after all the rest.

The order of successors follows from the leader's *lot*: the output of a verifiable random function (RFC 9381) under its
key. A leader has one lot for each roster, so it cannot try others, and the roster does not give it away. The input is the
root's signature of that roster, so a key cannot be made to suit it. From 60 nodes up,
the first three successors are drawn from all nodes that sealed in the last 15 s, since liars are 5% of those and can be
30% of the notaries. One without a seat is a *guest*: it follows each seal, and can lead, but has no vote.

## Failures

| what happens | what follows |
|---|---|
| The leader is silent, or never finishes | It is replaced 0.5 to 1.3 s after its seal was due, or 0.7 to 2.1 s at 2,400 nodes. That counts from the last seal's own time, so backdating gains nothing. A successor has 1.2 s, or 2.2 s at 2,400 nodes, and each further one about a tenth more. |
| The leader is always a little late | It is replaced after ten seals that each came over 0.5 s late (0.7 s at 2,400 nodes), less one for every ten punctual ones. If its successor is no better, that gets twice as many. |
| The leader leaves out a head | After two seals, that node's notaries show the head to all. Each passes it on, and refuses proposals without it. Complaints from a third of the committee end the leader's term too. |
| The leader proposes a wrong time | Nobody prevotes, and it is replaced. |
| A relay holds back | Its followers wait once (180 ms at 2,400 nodes), and then use another. |
| Both of a node's notaries drop its reports | The node sees that its row has stopped, reports to ten notaries for 20 s, and settles on two of them that have answered. |
| A notary votes twice | The leader publishes both votes as evidence. |
| Disks are slow | Only votes and wishes wait for a notary's disk, so a seal takes two syncs. Notaries tell each other how long theirs take, and allow a leader for the slowest that a quorum needs. The horizon holds its 10 s up to about 1.5 s a sync. Nodes whose own blocks are slow are overdue. |
| A notary falls behind | It fetches the latest seal and checks its certificate. |
| A notary starts, with or without its disk | It asks all others how far they have come, takes over the latest lock that they show, and votes only in rounds that `2f+s+1` of them had not reached. It also skips every round that its own disk shows it in. A fleet that starts cold loses a round or two. |
| The roster changes | The present notaries seal a header that names the new version, and that version's notaries sign from the next seal on. Heads under the new version wait for this. |
| A node loses its log and every copy | Its row is all that it needs to extend its sealed head. |

A notary keeps one seal, the peaks of each log's history tree, and a journal of up to four times their size (256 KiB at
least), in `notary/` under its data folder.

## The 10 s bound

No agreement protocol can promise it against every choice of `f` liars, since some run must take `f+1` rounds. A correct
leader stays for good, so the risk comes only when a leader fails. These figures follow from the timeouts. They assume that
liars keep the horizon at the edge of its 3.5 s and stall as long as they can, and that a correct successor needs 0.6 s.

| nodes | lying successors that fit in 10 s | chance of more, when a leader fails |
|---|---|---|
| under 60 | all that there are | none |
| 200 | 2 | 1 in 8,000 |
| 2,400 | 1 | 1 in 400 |

- Liars must be chosen before they see a seal. One who can take over any node at will can read the successors from the lot.
- A new cluster has no lot. Liars chosen from its roster can hold up its first seal for a round each.
- A successor that is down costs half as much as a liar.
- A leader that is late with one seal in eleven keeps its place, and can put the horizon 6.6 s behind at 2,400 nodes.

## Tests

`cargo test -p inquest-seal` runs seeded fleets of 1 to 160 nodes with delays, cuts, crashes, lost and rolled-back disks,
wrong clocks, roster changes and bad notaries. Every run checks that no height has two seals, that no correct notary votes
twice, and that time, horizon and rows never go back. `SEAL_SEEDS=1000` runs that many seeds of each random test.
