# The links' protocol, as built

The details behind [links.md](links.md) and [links-through-absences.md](links-through-absences.md), at release 0.2.0.
Times are for the roster's default `timing`.

## A tick

Inputs and received messages become records as they arrive. A tick then does this, in order:

1. Logs a `Flush` and every pending send, one for each peer and key.
2. Writes the new records to the journal and syncs it, or closes a block if one is due.
3. Signs one commitment for each peer that has something coming, and sends it with its messages.
4. Tells the application what changed, and which writes are logged.

An idle node ticks at once. After 8 ticks in quick succession it ticks once every `tick_ms` (50 ms), and takes
inputs and messages in rounds 25 ms apart, the last just before the tick. An urgent write or a batch of
32 KiB is taken at once.
A link also waits 0.25 ms for each peer of its busier end between two batches, so a coordinator with
2,400 workers hears from each at most every 600 ms.

A block closes every `block_ms` (1 s), or 40 ms after the last if a client waits for a confirmation.
A write is *logged* once it is durable on its node, and *confirmed* once its block is
[saved](../../docs/failures.md#when-a-write-is-confirmed). Recording never waits for witnesses or notaries.

## Sessions

A session is one direction of a link. It starts at an `Open` record in the sender's log, and
positions in that log serve as its sequence numbers. A commitment says "these are all my sends to you
between positions `from` and `until`", and acknowledges the session in the other direction.

The receiver logs a batch only if all of these hold:

- The signature is the peer's, and the hash is that of the messages.
- Each message is a valid tuple of a message table, from that peer, at a position inside the span.
- The span starts where the last one ended, or starts a new session.
- The commitment is younger than `hold_ms` (6 s).

The transport may drop, duplicate and reorder. A receiver ignores a repeat, and answers a gap by
saying what it holds; the sender goes on from there. Timers send only empty spans, so a slow peer is
never sent a message twice. An empty span goes out about every second while anything stands for
the peer, and after 500 ms if messages are unacknowledged.

## Resets

A reset retracts every belief from one peer. It appears in answers as a root cause, and in the node's
output if any belief stood.

| reason | when | how the link comes back |
|---|---|---|
| `Silent` | the peer's last commitment is older than `hold_ms` | the peer opens a new session, and sends all that stands |
| `Reopened` | the peer opened a new session | at once |
| `Restarted` | this node restarted after more than 18 s; a link with beliefs has gone `Silent` by then | as for `Silent` |
| `Excluded` | the roster no longer lists the peer as active | a roster that readmits it |

A `Silent` reset is dated at the expiry, however much later the node wakes up or restarts.

A sender gives a session up when its peer has acknowledged nothing for 2 hold times, when a message
has waited for 10, or when the queue is full. It goes on logging its sends, knocks about once a
second, and opens a new session when the peer answers. If sessions keep failing, it first waits up to
8 s. So a peer that stops acknowledging can keep a withdrawn belief for up to 18 s, and one that
acknowledges slowly for up to 66 s. Answers show the withdrawal as in flight.

## Restarts and pauses

A link that was only late is not reset. It goes on from the receiver's cursor, with the messages that it lacks.

| what happens | routes stay as they are for |
|---|---|
| A node is stopped with SIGTERM or SIGINT, or for a new key, and started again | 12 s until it records again |
| A node is killed, and started again on its disk | 4.5 s |
| Both ends of a link are paused, as when a whole fleet freezes | 1 minute; 2 if no message is unacknowledged. With a backlog beyond the link's window, 18 s. |
| One end is paused or cut off | 4.5 s, since its peers cannot tell that from a crash |
| One end is overloaded | 12 s, if it has stalled for 1.5 s in the last half minute or is about to flush half a million records |

These grow with the hold time, which `inquest roster hold SECONDS` sets without resetting anything. The price is that a
dead node's routes last longer: 6 s after a crash, and 18 s after a planned stop or a crash that follows a stall. To withdraw them at once, retire the node,
or drop its links before stopping it.

Three things make this work. None changes what a record means.

- **Renewals.** A renewal is an empty span for a time at which the sender sent no heartbeat. The receiver logs one in
  place of a `Silent` reset. A node that stops or expects to stall signs them 12 s ahead. A lying peer can use those
  to ignore a withdrawal for up to 18 s from then, as one that stops acknowledging can.
- **Catching up.** A node that was itself away asks its peers for the spans that it would have had, each with the messages
  sent by its date, and logs them in date order. So claiming an absence hides no withdrawal. Until they answer, and for 3 s at most, it takes no write and logs no send.
- **Resuming.** A restarted node reads its queues back from its log, and its sessions go on under the new incarnation. A peer agrees
  only if its cursor lies within the log that the node still has. After a lost disk it gets a new session.

Release 1 knows none of this. While a fleet is upgraded from it, a node that restarts keeps what its peers told it if it is back
within 4.5 s, and so do its upgraded peers. Each peer that still runs release 1 gets a new session: it retracts that node's
routes, and has them back as soon as the table has been sent.

## Overload

[limits.md](../../docs/limits.md#links) has the limits.

While at least half of its responsive peers lag by more than a second, a node takes one write every
250 ms. The rest wait in the application's stream; none is dropped. A dead peer does not count.

A step is never split, so a link flap over a very large table holds up the node's ticks. Between such
a step and its flush, the node renews the hold time on every link and reads its peers' heartbeats.
If the step takes longer than `hold_ms` less a heartbeat, or the flush over twice `hold_ms`, links are reset. For such a fleet,
raise it with `inquest roster hold SECONDS`.

Packing moves to a thread of its own, while ticks go on, for a tick of 8,192 records or more, a block with
a snapshot, or one with more than 131,072 keys to sort and merge.

### What one peer may keep standing

A peer may keep 256 MiB standing, counted as each tuple's bytes and 48 more. That is about four million
adverts. Past it, the node ignores that peer for 10 hold times, so a `Silent` reset retracts all that
it said. Nobody is convicted, on either side.

A node cannot tell a peer that makes up prefixes from one that passes them on. A flood that stays just
under the limit at its source can therefore cut correct links further on, when it joins the real table.
So the node warns at half the limit and names the peer, and `inquest_most_standing_bytes` has the
figure. Quarantine the origin then; `why` on any of the prefixes names it.

## Time

The last [seal's time](../../docs/failures.md#clocks), plus the monotonic time since, is a floor under the true time. A node dates its
records by its wall clock, but never more than 0.5 s above the floor. A wall clock below the floor, or more than 3 s
above it, is ignored. The node's status has the difference as `clock_offset_ms`.

A receive is never dated before its commitment. A peer can pull a node's log time up to 1 s past its
clock in that way, so a wrong clock delays no message. A batch dated further ahead waits for the clock, and one more
than 10 s ahead is rejected. Each end tells the other how long its batches wait, and up to 3 s of that is not held
against the link's window.

## Starting

| phase | what the node does |
|---|---|
| catching up | learns its sealed head, and fetches what its witnesses hold beyond its disk |
| announcing | replays its last snapshot, later blocks and journal, and closes one block under a new incarnation |
| recording | starts once that block is sealed |

It serves stored pages, keeps copies and votes in every phase. A failed write or sync ends the
incarnation: nothing unsynced was signed, unconfirmed writes are reported as unknown, and the node
starts over every second until the disk works.

A new roster closes the open block. The next starts with an `Upgrade` record, and the new rules'
effects on all that stands.
