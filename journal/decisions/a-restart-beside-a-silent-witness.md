# A restart beside a silent witness

## The problem

A starting node heard all three witnesses, since after a rollback only one of them may have a confirmed write (`hearing-every-witness.md`).
So one paused witness kept a node down, and its routes with it. With 5% liars that fall silent on purpose, that is one restart in seven.

## What must be shown

A write is confirmed only once it is sealed. So a node may go on if no seal that was ever made has more of its log than it has. Disks may be
of any age, clocks may be anywhere, and liars can repeat any old message.

## The argument

Let n be the notaries, q a quorum and f the liars. While it records, a node saves a *milestone* every second seal: the hash of a seal C that it
has just seen, and its own head M at that moment. The milestone on a restored disk is older, and no less true.

1. A confirmed write that M lacks was signed after the node saw C. So a quorum precommitted a table with it after C existed.
2. A notary answers about C only if it has followed C, and its own row in C has the incarnation of its present process. That is a random number
   which the process drew. So the process is older than C, and cast every vote of that notary since.
3. It notes each table that it precommits or follows. It answers only if all since C have one incarnation of the node, and gives the longest head.
   One incarnation signs one chain, so that head has all the others.
4. Any n - q + f + 1 notaries share f + 1 with each quorum, and so a correct one. If the node's log has M and the heads of that many, it has every confirmed write.
5. Step 4 must hold for each roster version since C. A later version than the node knows was sealed by a quorum of the last that it knows. So a
   correct notary among those that answer has it and says so, and such an answer does not count. No milestone holds across an era.
6. Each answer repeats a nonce of this start.

Nothing here is read from a notary's disk, or from a clock. The argument fails if two processes of a notary run at once, which then counts as a liar.

## Options

| option | outcome |
|---|---|
| The notaries say that they saw the row's head come in | Unsound. After a restore with clocks behind, a liar reports an old head as new. |
| Compare the incarnations in two certificates | Needs no message, but no certificate is known to be fresh. And liars that vote in the first leave 145 of the 253 that are needed at 2,400 nodes. |
| A notary answers for any seal that it decided in this run | Unsound. A lying leader can propose the very headers of the lost history again. Hence the notary's own row in step 2. |
| Each head cites a seal | Would cover empty disks too, but changes what every node signs and every asker checks. |
| **A milestone on the node's disk** | Taken. It rides on a write that each node makes anyway. |

To ask 397 notaries is 397 connections. After a cold start nobody can answer, and all nodes would ask at once. So a node asks its circle of ten, and
the rest only once one of those has answered.

## Result

In the simulator, 16 nodes: a node that is killed together with a witness records again within 3 s, and within 3.7 s from an old disk. Before, it
waited for as long as the witness was away. Tests are in `crates/lab/src/sim/losses/silent.rs`.

## Empty disks and long absences

An empty disk has no milestone. So every 32 seals a node signs one for its witnesses, which keep it in memory and give it back. An old one is no less true, so they need not be
trusted, and the node takes the latest under its present key. That is one signature in half a minute. To send each would have cost an idle node a signature and three messages every 2 s.

The first try still waited. An emptied disk has only the blocks since a snapshot, and so could not show that it has M. But a node deposits only while C has its own incarnation, so M is part of
any longer head that a correct notary gives.

A notary forgot seals after 18 hours. It now keeps the 128 around the last move of each row that stands still, which is 5 KB for each absent node.

## What is left

A fleet of four needs three answers, and has only two beside the node and its silent witness. Witnesses that restart while the owner is down forget its milestone.

Three waits stay, since the node sees the same bytes in a history where going on loses a confirmed write.

| wait | the other history |
|---|---|
| An empty disk with a new key, for a silent witness | After a rollback, a thief of the former key deposited that milestone. The roster's noted head is no help: `rotate` took it from the same notaries. |
| A restored node, for a keeper that showed its log and does not give it | The keeper is slow, and has the only copy. |
| A restarted witness at 503, for an owner that withholds its log (found by an independent test with liars) | The owner cannot reach it, and its spare has only recent blocks. With 200, the next disks would be replaced. |
