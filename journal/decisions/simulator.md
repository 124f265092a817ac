# What the simulator judges by, and what it found

## The ground truth

The first idea was to have each liar list its false records. That misses what a lie leads to, and a
liar that mutates at random does not know which of its changes matter. So the simulator reads every
sealed log whole, replaces a node's beliefs by what its correct peers had really sent up to the
commitment that it held, and has a fresh engine work the state out. A record is *fabricated* if it
was never sent, does not follow, or rests on something that did not stand. It *departs* if a correct
node would have ended the step with something else.

That truth was wrong five times, each found as a false alarm: it searched backdated times by
bisection; it ignored true receives under a damaged commitment; it counted commitments that had
expired; it expected proof of lies that a power loss had taken; and it held a node to inputs that it
had hidden, which only a replay can do.

## Can the checkers fail?

Commit 6658c0b switches off one safeguard at a time with `INQUEST_OFF`. Seeds from 0:

| switched off | lie | runs that went red | mostly by |
|---|---|---|---|
| follows | `false-cause` | 17 of 30 | no false green |
| matches | `false-receipt` | 3 of 30 | no false green, lies have names |
| matches | `false-send` | 0 of 30 | |
| still stood, within the node's log | `stale-belief` | 5 of 30 | lies have names |
| confrontation | `drop-acked` | 13 of 30 | lies have names |
| connected | `false-cause` | 30 of 30 | no false green |
| syncing the journal before sending | any | 13 of 60 | recorded stays |
| dating a reset at its expiry | any | 7 of 60 | lies have names: a correct node is accused |
| waiting for witnesses to confirm | any | 0 of 60, then 2 of 60 | recorded stays |

The last was missed until each outage got a write just before it. Why `false-send` stays green without
"matches" was not traced; confrontation covers the same belief. "Sealed" has no switch, because the
reader cannot reach a page except by hash.

## Faults that it found

All were in the checker. Seeds are as of commit 4cb7193.

| seed | fault |
|---|---|
| 80 | A correct node that had acknowledged a whole batch got a gap, because its cursor ended at the last message. |
| 53 | A partial answer with no pages for one log did not check offline. |
| 137 | A forged receive that cited an early send was left unverified, with nobody named. |
| 375, 973 | A fabricated standing root was shown as verified. |
| 742 | A liar could move its cursor past its batch, and leave a gap at its correct peer. |

No run lost a confirmed write, accused a correct node or gave two digests. The recorder's one serious
fault, a [reset storm](links.md), showed only on real processes: work takes no time here.

## Later sweeps

While the checker, the log's format and the engine were rewritten for speed, over 16,000 more seeds were run in batches.
Each seed is as of the commit before its fix.

| seeds | cause | fixed in |
|---|---|---|
| 9003561, 9004330, 9005573, 9009667 | A peer held a commitment into a tail that a wiped node had lost. The walk read past the end of the new log, and called that "not sealed yet". | the checker, `047967d` |
| 2006857 | A bit flipped in the one correct copy of a stonewaller's log. The gap was true, and time stands still during a question, so the repair never came. | the simulator, which now asks again |
| 7200595, 28132105 | A liar named a node that is not in the roster, and the answer waited for it. | the checker, `b5298fe` and `82561d6` |
| 880416, 11011891 | A liar's word [claimed a withdrawal that never arrived](confrontation.md#a-word-about-a-message-that-never-arrived). | the checker, `48c0135` |
| 11020751 | A cut-off node passed over a block that its disk had damaged, and then confirmed the write in it. | the replicator, `10bac98` |
| 12022673 | A liar lost power before its block closed, and its next process indexed the record that it had hidden. The sealed log was true, so no witness had anything to prove. | the lab's liar, which now remembers |
| 11004312, 5510193 | A liar garbled both a batch and a receive in it, so the truth did not credit a message that had really been sent. | the truth |
| 11006022 | A liar withheld its log and then lost it, which left no truth for an earlier answer. | an excuse |
| 11010932 | A liar kept an input out of its index, and a restart dropped it. How long an input stood is the node's own word. | an excuse |

The simulator never replaces a key, so three ways to name a correct node with its old key were found only by reading:
a commitment past the end of its log, evidence that pairs one genuine statement with one under the old key, and an
admission of damage carried in another node's reply. `crates/check/tests/lies/rosters.rs` has a test for each.

A second sweep of 10,000 (`--seed 14000000`, at `648e790`) had two false greens, although the first had had none.

| seed | cause | outcome |
|---|---|---|
| 14003972 | With its sender out of reach, a belief counted as standing because it came in the latest batch. That batch went on to withdraw it, and the liar hid the withdrawal. | Fixed: it must be the batch's last word on its key. |
| 14006764 | The liar hid a withdrawal, and its sender then lost it with its disk. Neither index has it. | Open. The liar's own batch records show it, but a quick look does not read links. A sender's restart should send the step to the thorough look, which should then read the batches that the sender no longer has. |

The judges described here were later found too weak to fail, and were replaced: see [lawful-run.md](lawful-run.md).
