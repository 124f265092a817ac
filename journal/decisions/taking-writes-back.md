# Taking writes back from a late witness

Writes are now [confirmed at the seal](confirming-at-the-seal.md), a node [hears every witness](hearing-every-witness.md), and this is
[used only after a rollback](../bugs/unconfirmed-writes-came-back.md).

## The problem

A test restored a node and two of its witnesses from one backup, and started the third witness late. The node went on with two sound
answers, and the writes that it had confirmed since the backup were gone. With the notaries restored too, sealed writes went as well.
The third witness kept the blocks and reported the loss, but nothing read them, and `get` exited 0 without the writes. So a confirmed
write was lost while a sound copy existed.

## No rule for starting can close it

Take two runs. In the first, nothing is written after the backup, all machines lose power, and one witness is a liar that stays silent.
In the second, writes are confirmed after the backup, all machines lose power, every machine but that witness is restored, and the witness is late.
Every running node has the same disk and hears the same in both. The node must start in the first, or one liar blocks it for ever. So it
starts in the second. Nothing in this depends on how the writes were confirmed, or on how many held them.

| option | verdict |
|---|---|
| Confirm at the seal (`19e1991`) | 937 ms a write against 5, and the second run restores the notaries too. |
| A witness counts only if it has run throughout, or has caught up from one that has | After a cold start there is none. The 14% of nodes that have a liar among their witnesses would never start. |
| Leave a "confirmed up to here" mark with peers or notaries | It helps only if one of them was not restored, and then the seal is already such a mark, within two seconds. It would shorten the time without the writes when sealing has stopped, and save none. Not built. |
| Let the late branch win, and abandon the new one | That loses the writes confirmed since, and moves the sealed past. |
| **Start, and give the missing writes again when a copy turns up** | Kept. It costs a write nothing, and covers sealed writes too. |

[two-processes-one-key.md](../bugs/two-processes-one-key.md) had rejected carrying inputs over, because they get other times and could overturn
later writes. The first is true, and the span in between is now a gap. The second took most of the work.

## How it works

A witness shows the owner the heads of whatever it holds that may be abandoned, again and again at growing intervals. The owner fetches a
branch that its log lacks, takes the last write of each key, and gives those that nothing has superseded. No state is needed at the start:
we first meant to note "witness 3 was not heard" there, but that note would go with the next lost disk, and the holder may be a witness
that the restored seal has never heard of.

| what could go wrong | what prevents it |
|---|---|
| A liar makes up a branch. | Every block bears the owner's signature, under its present key. |
| A later write is overturned. | Any record of the key after the fork wins. |
| The first block after the fork has the branch's first records, from the restored journal, and they supersede the branch's later ones. | In that one block, times and positions decide. |
| A branch is shown twice, or a liar shows a prefix with the `put` and without its `drop`, or two branches come in the wrong order. | A restored write keeps its first time in its note, and that time is compared. |
| The client sees that its `put` is gone, and drops the key to be sure. That changes nothing, so it has no event. | It is [logged all the same](#writes-that-changed-nothing). |
| The old process of a pair of twins "restores" the new one's writes, and reports a loss. | It reports only once its own block is confirmed. |
| The branch is longer than the 65,536 blocks that a witness can set aside, as after a restore from yesterday. | The witness refuses to overwrite it, and the owner takes a spare. It used to log an error and go on. The first test of this found that each refusal took seconds, to list the blocks. |
| A node that has just lost its disk is shown an old branch, walks past the fork because it lacks its own block there, and admits a gap over its whole past. The history checker met this. | It puts the branch off until it has that block again. |
| The only sound copy is the owner's own, which a twin has displaced. | The owner sets its own blocks aside, like any keeper. |

### Writes that changed nothing

At first the node noted their keys in a file of its own, which failed once that disk was lost too. We took that for a remote case. The
simulator met it with a twin, where the note was on the other process's disk (seed 56013580).

| option | verdict |
|---|---|
| Log the input as an event. | Release 1's witnesses would replay it, get no event, and prove a lie. A repeated `put` would also move the record that derived tuples cite. |
| Add a kind of record. | Release 1 cannot decode it. |
| Sign the file, and copy it to witnesses. | A second copying protocol, with its own spares, recovery and liars. Release 1's witnesses would keep nothing. |
| **Log it in pieces, as acknowledgements from a node that cannot exist.** | Kept. Release 1 stores them, skips them in a replay, and looks up only those of real peers. They are copied, confirmed and sealed with the block, and need no sync of their own. |

The whole tuple is logged, not a hash of its key, so that such a write can itself be restored from an abandoned block. An application may
repeat all its inputs every few seconds, so one incarnation logs a key only about once an hour. That record stands for the repeats: it
beats any branch that ran beside its incarnation.

### Writes that were never confirmed

A witness's disk is the same whether or not the other two got the block, so its copy cannot show that a write was confirmed. A second round
could: the owner would have all three store "all three have it" before it confirms. That doubles the syncs and the wait of every
write, and release 1's witnesses could not take part. What it would buy is small. An unconfirmed write was reported as "may or may not survive",
and a client that repeats it or takes it back supersedes it.

Instead the node uses what is known for free. A witness that has run since it caught up with the last incarnation cannot have been rolled
back, and says so with its answer. (Our first rule asked only that it had been offered a block. A restored witness can get one and still have a gap below it.) Two such answers prove that nothing later was confirmed, since one is true. A process that is displaced also
knows what it had confirmed. So after an ordinary lost disk, a liar that holds the last block can bring nothing back.

### The gap

A `Lost` record would have given a gap with no new format, but it empties the state, resets every link, and marks the time of the
restoring, not of the loss. Having each question read the log's latest header would add pages to every answer. So the owner signs the span, and that
travels as evidence, on the path by which askers already learn of liars. It only adds a gap and a fault. A liar can thus make answers about itself partial,
as it can by hiding its log, and is named for it.

## What else it turned up

**A notary that was not restored could undo the restored fleet.** It returns with a higher seal, every notary jumps to the highest, and each node then waits for
a sealed log that nobody has. Time only rises along one chain, so a higher seal with an earlier time proves a rollback. The later time
now wins, and the survivor starts afresh. A node or gateway that ran throughout asked only for seals above its old height. It now also asks for any height when none comes, and a node that
sees the seal go back starts a new incarnation, since its first block may no longer be sealed.

**Accepting the loss of one block emptied the node,** although its other blocks could be read. It now takes the last write of each key from those, back to the last
snapshot that it can read. A damaged snapshot costs no input at all.

**A snapshot that was too large to copy had no way out** if inputs were the bulk of it. A restart kept that block, which can never be sealed, and an empty folder led to
the same snapshot again, before anything could be dropped. Now the operator drops inputs first. The restart goes back to before that block, and gives the writes
since again before it closes its first. Capping the state by the last snapshot's size was rejected: the state can grow ninefold between two snapshots, and notes,
which a snapshot copies, are not part of its weight.

## What is left

| limit | why |
|---|---|
| Until the copy is back, answers lack its writes and show no gap. | The two runs above. A gap whenever a witness is silent would make 14% of nodes partial for good. |
| A branch under a rotated key is not taken. | Rotation says that the key may be stolen, and a thief can sign any branch. |
| A node with a current disk and no sound witness waits for an operator. | Its disk looks the same if it is old. |
| A branch is not taken while the log has a hole at or after its fork, nor after the node has dropped its state. | The log cannot then tell which keys were written since. |
| Restored notaries whose clocks are behind jump to a survivor's seal, and all nodes then wait for an operator. | Not a law, and open. That seal is both higher and later, so it looks like one that they had missed. Their own rows would show the fork, given proofs of extension, but which history wins then needs a rule that askers share. |
| An accepted loss is final. | A choice: the operator was told to give the writes again. |
