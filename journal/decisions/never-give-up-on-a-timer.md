# A node never gives up data on a timer

## The problem

Release 1 lost no confirmed write to crashes, power cuts or partitions, in 404,000 of them. It lost them in four other
ways, each now a test in `crates/inquest/tests/durability.rs` that fails on that release.

| what happened | why |
|---|---|
| An old or damaged disk, and witnesses that start 8 s late | A disk with all that is sealed waited only 3 s for them. |
| A twin with the notaries, while the original has its witnesses | The same 3 s. |
| A wiped disk, and witnesses down for over 5 minutes | A timer then logged a total loss. |
| One flipped byte in a block that only the owner had, and a restart | The owner moved its base past the damage, so witnesses acknowledged a log with no snapshot under it. |

The first three are one mistake. Confirmation waited for three witnesses, and recovery waited for a clock. The two quorums
have to meet.

## Options

| rule | wait of a write, median / 99th percentile | what a starting node needs |
|---|---|---|
| Confirm only at the seal (commit `19e1991`) | 937 / 998 ms, of 46 | Any one copy of the sealed log. |
| **Confirm at three witnesses, and start only on two sound answers** | 5 / 39 ms, of 300 | Two of its three witnesses, or an operator. |

Urgent writes one at a time, on 16 real processes at 200 events a node a second, debug build, four cores of a shared VM.

Confirming at the seal is simpler and has no limit to state. But it misses the 150 ms that a write may take by a factor
of six, on every write, and confirms nothing while sealing has stopped. The quick way pays only when a node starts while
two of its witnesses are down. We kept the quick way.

Two answers, because one may be a lie, and not three, because one may be a silent liar. An answer has to be *sound*: a
wiped witness truthfully says that it has nothing, and two of those must not outvote a third that is down.

## What else the rule turned up

We asked of each step in recovery what it does when it merely fails to hear something.

| case | fix |
|---|---|
| A witness showed a longer tail and then timed out on the fetch. That counted as an answer. | It counts as silence. |
| Witnesses fetch newest first. If all three had missed a block when the owner's disk died, their tails could not be had, and the confirmed blocks under the gap were never offered. | A claim is answered with the copy up to its first gap. |
| The storm test then found owners that waited for ever for another incarnation's blocks above such a gap, in 3 seeds of 300. | A witness that shows more than the claim is asked how far it goes from the sealed head. |
| A damaged last block was dropped as a torn one, and the witness then vouched for the shorter log. | The `length` file, written after the sync. Treating every torn tail as doubt was rejected: a power cut tears the same block at several witnesses, and one silent liar would then block the node. |
| The owner stopped needing a replaced witness at the next seal, while a twin with the seal before could still rely on it. | The twin waits for a seal no older than its log, and the owner needs the old witness until the sealed head has passed the time of the change. Only times in the log and the seal are compared, so no clock is trusted. This closes what [two-processes-one-key.md](../bugs/two-processes-one-key.md) left open, without a change to notaries. |
| That wait let one notary pace a starting node with old seals. | A starting node draws its notaries anew for each seal. |
| A fleet of four confirmed with two witnesses, while its seal named three. | It confirms by the seal while a node is down. |
| An unsealed snapshot let the sealed one expire. | Expiry goes by the sealed head. |

The wait for a recent seal costs a restart up to one seal: from a kill to the first confirmed write took 0.3 to 0.9 s in six tries,
against 0.2 to 0.3 s in release 1. The loss of a witness now slows two writes in a row (1.8 and 1.0 s) instead of one.

## Damage before the first copy

| option | why not |
|---|---|
| Keep every uncopied block in memory, and stop taking writes when that is full | An application would stop in a partition. |
| Snapshot the state in memory, and leave a hole | The sealed log would have a gap for good, for writes that nobody had been promised. |
| **Start over from the block before the damage** | It drops unconfirmed writes, as a lost disk would. It waits until a witness is heard, so a node that is cut off goes on routing. |

## Saying that something was lost

Release 1 witnesses must be able to replay the log, so there could be no new kind of record. `Lost` already means "the
state starts empty here". For a lost tail the node logs that and then gives its inputs again, with the operator's name and
reason as their note. So the decision is in the sealed log, and `why` shows it.

Lookups stop at a `Lost`, which is right for state and was wrong for history: they took "nothing before this" for "nothing
happened". We did not make that an error in the lookup, because evidence relies on it and `history` would then list nothing.
The queries that speak for a span check the block header's `origin` instead, which they have read anyway.

## A start that cannot know

A test stopped sealing, confirmed two writes, restored the node and two of its witnesses from one backup taken just before,
and started the third witness 30 s late. The node went on with two sound answers, and the writes were gone. When the third
witness came back it overwrote the only copy, and said nothing.

To the starting node, that run is the same as a healthy one with one silent liar: two witnesses agree with its disk and the
seal, and one does not answer. It must go on in the second, so it goes on in the first. A rule can only change what was confirmed,
or give up the start. We reasoned about these, and built none.

| rule | why not |
|---|---|
| Confirm quickly only while sealing is seen to be live | It passes that test and leaves the fault: take the backup a second before the fleet goes down. It also ends confirmed writes on the minority side of a partition, which release 1 documents. |
| A witness that has restarted counts for less | After a cold start all have. Then three answers are needed, and a node with a silent liar among its witnesses never starts: 14% of nodes at 5% liars. |
| Wait a while longer for the third | A timer again. The witness comes a little later still. |
| More witnesses for each write | One backup restores any number of them. |
| Confirm at the seal | 937 ms a write. And the same test lost sealed writes by restoring the notaries from that backup too. |

So the start stays as it is, and the writes are [taken back afterwards](taking-writes-back.md). That rests on the loss being noticed. A head leaves its node only after its block is synced, and a restart takes the
longest log, so crashes alone never give two heads of one length. Two such heads from two incarnations used to prove nothing.
Now they prove `lost_data`.

- A witness sets aside every block that it replaces, not only those that could still be sealed, and keeps them until they expire.
  It lets go of those that a seal has ruled out only to make room for some that could still be sealed.
- It publishes the two heads when it stores a block in the place of one that has events. Waiting for a seal to pick the loser would
  add polling and tell nothing more, as one of the two is abandoned either way.
- A spare that returns late is offered no blocks, so it never sees the conflict. It deleted its copy once three keepers vouched for
  the *sealed* head. Now they must vouch for its own tail if another incarnation signed that, and it shows the tail to the owner,
  which publishes the evidence. That takes over a minute, and a lying owner can keep quiet.

A witness cannot know which blocks were confirmed, so the fault also shows when a lost disk cost only unconfirmed writes.

## Wrong guesses

- We first let a node go on by itself if all three witnesses answered that they had nothing, as there is nobody left to wait
  for. But an old disk then loses writes in silence.
- We expected a witness's replay to report the `Lost` record. It starts after the base, which is that very block. The owner
  now publishes the evidence itself.
- A witness that holds an abandoned tail first counted as unsound, and a late report then blocked the owner for good. What
  matters is that its copy is no older than the sealed head.

## Not built

A node that stops cleanly could get a last block sealed that says so. Any later process would then know from the seal
alone that nothing was confirmed since, and would need no witness to start.
