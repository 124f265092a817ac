# Who is charged for a late signature

`why-late` split a message's delay at the sender's signature: the sender's wait before it, and the receiver's after.

## The problem

A blind drill paused two workers of a job on 24 nodes under a light load. `why-late` charged 87% of the time to the coordinator,
which "had yet to send". The coordinator was healthy. A sender signs no new message while an earlier batch is overdue, and signs
afresh a batch that was not taken, so a paused receiver makes its sender's signature late. The test on real processes had missed
this, because it accepts the paused node at either end of the wait.

## Options

Each was tried on the drill's logs, and on a link whose receiver was paused for 4, 7 and 9 s with a second message due after 2 s.

| the receiver is charged while | drill | 4 s | 7 s | 9 s |
|---|---|---|---|---|
| never | wrong | wrong | wrong | wrong |
| it has an earlier batch from that sender still to log | wrong | right | wrong | wrong |
| that, or its open block lasts over two intervals | right | right | right | right |

The first guess was that the earlier batch would be enough. But after a pause longer than the hold time, the receiver dates what it
catches up on by when it was sent, so its records show no delay. The times at which its blocks closed still do. The earlier batch is
kept for a receiver that is slow but running.

Both tests read the receiver's log, so a lying sender cannot invent them, and a lying receiver only takes more blame. A sender that
stood still for as long keeps the wait.

## A change that the paused node dated back

Asked at the paused node itself, such a change showed no wait. The receive now waits until its block closed, if the node cannot have
finished a tick at that date: the block was already overdue, or a send that the change caused went out over an interval later. The
first test alone missed the usual case, a message sent at the start of the pause. On real processes paused for about 10 s, the answer
went from "no time" to 10.4 s at the paused node.

## Still open

A change that is dated in the first two intervals of the stalled block and causes no send still shows no wait. Its log reads the same
as if the message had come just before the pause.
