# A log says when its node was away

## The problem

A belief that stood past its hold time proved a lie, and a log had no way to say "I was not running". So a node that woke had to fill the gap with its peers' renewals, and
where none came, it dated something into the gap: a [message](../bugs/messages-that-waited-out-a-pause.md), or the [reset](../bugs/neighbour-excluded-in-an-absence.md) of a peer that was dead or excluded.
With one kill, a complete answer lost a route five seconds before `quarantine` was given. Four earlier entries each removed one case, and each said that the rest needed a new format.

## What was built

Under roster format 3, a node logs `Away{since}` before it would date anything back. A hold time that was still running at `since` starts again at the return.
The node still waits up to 3 s for fresh commitments, and then logs renewals, messages and resets at the time at which it acts.

Two rules keep a liar from living in an absence:

- Only a log's last two absences count for a belief.
- A commitment that is dated inside an absence, over three hold times after its start, is the offence `false-absence`. A liar needs such commitments to keep its own peers believing.

The second rule needs a duty on the other side: a node signs no date more than three hold times after its last durable record or block, and none before the end of its last absence.
Both are in one function, `signable_dates`. So a node that wakes from a long pause logs and syncs its absence first, and only then signs.

## Options

| option | verdict |
|---|---|
| The design as first written: log `Away` when the wait is over, excuse only that instant, and let commitments of the last 3 s pass | It convicts correct nodes in three ways, all found on paper. A node that is paused or killed again while it waits has signed heartbeats in the middle of its one long absence. Any peer can ask for renewals with past dates, and so get the evidence signed. And a heartbeat after a long step can precede the sync. |
| Sign nothing while waiting | After a pause of the whole fleet, everybody waits for everybody. |
| Make an input or a send with an overdue belief an offence | A journal entry and a block both end with a flush, so a full block, a new roster or the sync of `Away` itself would each need an exception. The node holds back writes and new sessions by itself instead. A liar gains one hold time. |
| No wait, just a new hold time | Simplest, but a node would offer a dead peer's hour-old routes to its other peers for 6 s. |
| Every absence restarts the hold time | A liar chains absences of 17 s, signs ahead in between, and keeps a withdrawn route for ever. |
| Only one does | A node that is stopped again just after its return must then date a reset back. |
| Find the record by its time, without an index key | Each block that is closed in between moves log time by a millisecond, and restarts close one each. |

## What a liar still gains

It can feed a withdrawn belief to its peers for about a minute more: two absences of up to four hold times, and a hold time after each. It closes no block in them, so it is overdue,
and answers show the withdrawal in flight. A slow acknowledger always had 66 s. A witness cannot see a false absence, since the proof is in a peer's log. A question finds it at the
withdrawing sender, and at each receiver whose belief it checks. A liar that changes its incarnation is named for `lost_data`, as for any other unsealed lie.

## Wrong guesses

- We first let a proven false absence lower every later check of that node. Large answers check steps on all cores, each on a blank graph, so seed 4100000017 gave another answer offline. Only states inside the absence depend on it now.
- A send is checked from the start of its block, which is before the absence. That marked a liar's true later sends as faulty (seed 4100000002). They are now unverified.
- A belief asks that its sender's log is sealed up to the moment. A reset at the return is later than a dead or excluded peer's log goes, which would have been a permanent gap. The log is now needed only up to the start of the absence.

## Tests

`proto/src/recorder/tests/away.rs`, `check/tests/lies/away.rs`, and the lie `feign-absence`. Every audit in the recorder's tests holds all signed commitments against all absences, and so does the simulator for each correct node.
Seeds from 5,000,000,000 on add absences of up to 80 s.

| run | result |
|---|---|
| 1,090 such seeds, 600 of them on the code as committed | Every promise held. |
| 60 seeds with `feign-absence` | Answers named 86 of 113 liars. Two seeds broke a promise: the first wrong guess above, and an older fault that left a trigger with no link to the answer. Both are fixed. |
| 400 seeds of overlapping absences on three recorders | Nothing was dated into an absence, and nobody was convicted. |
| Real processes: three upgraded nodes beside four of 0.3.0, a pause of 22 s, the rest of the roll, and another pause | No fault, and no reset from the roll. |

## Cost

One record for each absence past a hold time. After more than 18 s, one sync before the first heartbeat. A question that meets an overdue belief asks two more things of that log, and two of its sender.

## What is left

- Under format 2, a node still dates back as 0.3.0 did, since old witnesses would convict it. That half of `catch_up.rs` can go with the format.
- A [halted](../bugs/reset-too-large.md) node's log time stands still, so the drops that free it, and the reset, bear the time of the halt.
- A reset is dated at its expiry if the tick is less than 250 ms late.
- Overlapping restarts that take over 18 s in all still reset their link. The node that is back first is running, and has no word from the other.
  A third node could carry the second one's renewals. But those may leave a withdrawal out for only two hold times, so on a busy link they would end too soon, unless every withdrawn route may stay longer. It was not built.
