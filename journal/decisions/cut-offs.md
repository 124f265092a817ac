# A dead node is a gap only where the answer needs it

**Problem.** With 4 of 2,400 nodes dead, 40% of the answers were partial. Each dead node might have begun to originate a prefix, so every search of the whole fleet listed it.
Peers' resets cannot settle that, since idle peers note none and liars withhold them. And simply dropping the gap lets a complete answer change when the node returns.

**Decision.** The seal records the silence (`seal/src/cut_offs.rs`). A question whose window ends in it takes that node's notes as they were, also after the return, and builds its graph again if it comes to
that node's end (`check/src/verdict/cut_offs.rs`).

## Measured

`lab bench cost --nodes 200 --rate 10 --window-s 30`, 120 questions for each seed. Two nodes are dead, which is the share of 24 in 2,400.

| seed | partial, without cut-offs | with | the same, not about a death: without | with |
|---|---|---|---|---|
| 2 | 44.2% | 13.3% | 37.5% | 6.7% |
| 3 | 25.8% | 10.8% | 15.8% | 0.8% |

An earlier build had 10.5% of the last kind on seed 1, with windows of 60 s. There a liar on the cut routes was a dead node's neighbour.

What stays partial beside deaths is a `why` about a link that was cut in the very second of a death. Its trail, a trial's value or the search for leads behind a liar comes to the dead node's last sends.
The 18 such answers of seed 1 that were traced are all of that kind.

## Options

| option | result |
|---|---|
| Read a cut-off node under the head that it had then, so that both answers are the same computation | Not built. A log would have two heads in one proof, and a lie that only the tail proves would stay unnamed. |
| Freeze only the notes, and leave direct checks to the real log | Taken. |
| Keep the gap during the search, and drop it at the end | Not built. Searches beside a gap stop early on purpose, so the complete answer would be the smaller one. A partial answer is built twice instead. |
| Also waive the gap of a step at a peer that still had a session, if the step cites nothing of the dead node ([patch](cut-offs-beside-a-step.patch)) | Built, landed and taken out. It completed 4 more of 500 answers. A receiver could ignore the dead node's last offer in an answer that exits 0, and `sim` 47000000235 showed that the result depended on which steps share a cell. |
| Keep a full row's last cut-off open | Not built. A correct node with many outages would have its inputs hidden for weeks. A full row takes no more, and its silence is a gap. |
| Notaries vote against a cut-off if they hold a newer head | Not needed. Only two hold it, and their complaints end the leader's term within seconds. |

**Wrong guesses.** The first version left fleets of up to 16 nodes as they were: their `why-not` follows every peer and reads no notes. It now asks the notes whether the dead peer's return could be a cure.
After an outage of the notaries the horizon leaps, which would have cut off every node that was two seconds slow to report, for the whole outage. So the header says since when sealing has run.

## Two wrong answers

- **A later `why` had one more untaken send.** The fix that [an earlier entry](../bugs/an-unsealed-node-ran-on.md) turned down is now affordable: an unsealed node is a gap wherever its next offer could matter, but for 18 s only.
- **A liar's send was verified, and later faulty with no new fault** (`sim` 47000001161). The receiver sealed the batch after the first answer, and answers listed one fault for each offence. A batch from after the window now has its own.

## Only the rows that are read

The table's tree was a Merkle tree already, so its hash stays. The header adds the hash of an *outline*: each row's end, roster version, losses and cut-offs, at six bytes a node.
Lists of overdue nodes would be smaller, but some 40 checks ask where an unread log ends, and the outline leaves them as they are. These are synthetic rows with 265 signatures, in the dev build on a busy machine:

| nodes | whole seal | 23 rows | 120 rows | 290 rows | a notary's tree | its outline |
|---|---|---|---|---|---|---|
| 2,400 | 440 KB | 42 KB | 69 KB | 108 KB | 4.8 ms | 0.4 ms |
| 10,000 | 1,770 KB | 89 KB | 123 KB | 169 KB | 20 ms | 1.9 ms |

The certificate is 20 KB of that. On the 200 nodes above, the median saved answer only went from 660 to 633 KB, and from 826 to 800. A client that runs its own questions still fetches whole seals, and checks every head. At 14 µs each that is an estimated 34 ms on 2,400 nodes, shared among its cores.
Checking only the heads that are read would save a cold command most of it, and a busy client nothing.
