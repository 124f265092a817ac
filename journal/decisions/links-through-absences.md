# Links that outlast a pause or a restart

## The problem

28 nodes with 35,000 prefixes on one core, all paused for 8 s with no load: every hold time had run out on waking, so
every link was reset, every table withdrawn and sent again, and five minutes later links were still resetting. A restart
reset all of a node's links in both directions, so a rolling restart flipped routes everywhere.

## The constraint that decided it

Witnesses convict a node whose beliefs stand past the hold time, and a fleet is upgraded one node at a time. Any new
meaning for a record would have a release 1 witness call an upgraded node a liar. So we looked for a design whose logs
release 1 accepts.

| option | verdict |
|---|---|
| A longer hold for the checker than for the failure detector | Old witnesses convict. Also gives every liar that much longer to keep a withdrawn belief. |
| A `Resume` record that brings back the beliefs of a reset session | The same, and it saves little: the receiver has already retracted everything and told its peers, and must derive it all again. Only the sender's resend goes. |
| After a reset, send a hash in place of the table | Saves the network only. Both logs must still list every message. |
| A restarted node signs under its old incarnation, so that old peers go on | A lost journal would then be `lied`. |
| Do not reset at all, by filling the gap with commitments that are true | Built. |

None of the others was built. The cost of a reset is the retraction, so the one to avoid is the retraction.

An empty span says "no send to you lies between these two equal positions, and my log was that long by this time". That
is true of any time after the log got there, past or future. And the chain of spans never looked at the incarnation.
So the checker, the evidence and the auditor did not change by a line.

## Wrong guesses

- First plan: ordinary heartbeats, with every node's log time creeping forward in lockstep. Then a node waits for a
  neighbour that is waiting for a dead node, all run out of patience together, and one dead node resets the fleet. Now
  a waiting node logs no send, so it can vouch up to its clock at once.
- Patience per link, refilled by any commitment, lets a liar hold a correct node's log time back for ever with
  heartbeats 5.9 s old. Only the node's own absence refills it.
- A renewal dated on the receiver's word would let it get a statement about a position that the log had not reached, and
  convict the sender. The sender keeps its own timeline of positions.
- Commit 07cd772 answered an absent peer with empty spans for up to two hold times past a send that they left out. That is
  the documented bound for a peer that stops acknowledging, but on a quiet link such a peer really had one hold time, and
  could now ask for three. The answer now carries each message at its own date. Spans signed ahead of a stop cannot do that.
- Parking renewals with batches would have blocked the restarted node's first batch behind one dated 4 s ahead. They are
  kept apart, and logged only at an expiry, so most never reach the log.
- A marker file for a clean stop is the simplest proof that no tail was lost, but release 1 writes none. Comparing the
  peer's cursor with the end of the log also covers crashes and the upgrade itself.

## Figures

Debug builds. The pause above: no reset and no new event, and nobody overdue 2 s after waking (34 million events before it).

A chain of 40 tasks between two workers, with one's clock 0, 1.5 and 2.9 s fast: 1.8, 10.1 and 38.1 s in release 1, and 1.8 s each now.

Rolling restarts of 12 nodes with 38 links, by SIGTERM, one node every 2 to 3.5 s. On one machine: 2,400 steady prefixes,
about 2,200 events a node a second of churn on others, and 144 of the steady routes watched. On VMs: the standard load.

| roll | resets, one machine | changes of watched routes | resets, VMs |
|---|---|---|---|
| release 1 to release 1 | 152 | not counted | not run |
| release 1 to this | 38 | 251 | 45 |
| this to this | 0 | 0 | 0 |

The 38 are one for each link, at the end that still ran release 1. We did not find where the 7 more on VMs came from.

A later check, at `3a3786f`, rolled a tree of 12 nodes at 20,000 events a second and watched 36 steady routes. From release 1 they changed 84
times, and in a second roll never. A release 1 peer resets a link at the first span of another incarnation, so only signing under the old
one could avoid that, at the price in the table above.

## What is left

A node that is silent for longer than the hold time without warning is reset by its peers, and sends its whole table
again. That is failure detection at work. With disks held to 20 operations a second at full load, 26 links were reset in
three minutes, 15 of them at one node, whose log suggests two stalls of over 12 s.

With 3 of 20 nodes paused for 8 s (25,000 prefixes, one core), release 1 reset 24 links and logged 10.9 million events; this
resets 11 and logs 7.9 million, since the paused nodes keep what they were told. In both, nobody was overdue after 20 s.
