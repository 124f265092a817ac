# Confronting peers without proving every message

## Problem

The baseline (`b263dfe`) proved everything that a step could have depended on: each peer's belief at
the node, the link's cursor, and the sender's state at that cursor. On 32 nodes at 2,000 events a
second, a median everyday answer of 397 vertices moved **4.3 MB**, and the asker fell behind at 20
questions a second. Most of that was about messages that did *not* cause a step.

## What was tried, in order

Bytes are exact. The machine was heavily shared, so CPU is only a guide.

| change | commit | effect |
|---|---|---|
| Each end's signed word for messages that are not causes; both logs only on disagreement | `0ae61c5` | Everyday 4.3 MB to 1.6 MB. But a 50,000-vertex shuffle on 48 nodes now moved **25 MB**. |
| Why-not checks each absence once, not again under each of its dependants; a page cache | `3964fe4` | Why-not had been 31% of the asker's time. |
| A cited belief stands on its own send record | in `711274a` | Alone: no gain (28 MB). The guess about where the bytes went was wrong. |
| Confront only where a step selects, counts or negates | `711274a` | The shuffle fell from 28 MB and 115 round trips to **1.3 MB and 6**. |
| A view of the log for each thread, and the last chunks remembered | `711274a` | The same answer from 7 to 9 s of CPU to 1.1 s. Threads had queued for one lock. |
| A why-not stops at a filter that stood whenever it mattered | `02a0157` | A window that began before the prefix arrived no longer takes in the fleet. |
| Do not prove a remark from cached pages before asking for it; mimalloc | `e273b94` | The first had been 39% of the asker's time, the allocator 25%. |
| Confront each peer once, after a long chain has been followed | `f415ccd` | A withdrawal had taken an estimated 1,800 signed replies. Everyday p99 on a quiet machine went from 1.0 and 2.1 s to 0.34 to 0.60 s. |

## Why the shuffle blew up

`assigned(Job, Task, _)` reads `assign` from *any* peer, so "every peer that could have contributed"
was every linked peer, for each of 4,400 reads. But a message hidden from a plain join can only lose
another derivation of the same key. It cannot make the step false. So the solver now tells plain atoms
from negated and counted ones, and only the latter, tables with `prefer`, and disappearances need a
complete lookup.

## What went wrong

- The word first took any unacknowledged message under 500 ms old to be in flight. The simulator
  found liars that had logged the batch and ignored it, and most of 32 failures in 10,000 runs that were
  traced came from this. Now only the receiver's own log can show that a message was on its way (`0751e6d`).
- The baseline checked the question only at the node that was asked. A liar one hop up that kept a
  withdrawn route gave a clean answer, because every record in it was true when it was written. The
  question is now checked upstream along what the tuple rests on.
- Work for huge questions was handed to a thread pool without a limit. A thread that waits in a parallel
  loop takes on other work on the same stack, and at 512 nodes that overflowed.

## What is left

A record's chunk was 4.4 KB, and under load each cause is in a chunk of its own. So an answer cost
about 3 to 10 KB a vertex, whatever was done about confrontation. [What a vertex costs](what-a-vertex-costs.md) goes on from there.

## A word about a message that never arrived

The simulator found a liar that had ignored an offer and passed a quick look. The sender had since withdrawn the offer,
the network held that withdrawal up for over 500 ms, and the liar's word claimed to have had it.

| option | outcome |
|---|---|
| Excuse it in the simulator, since the step fits what the sender had really sent | Written, and dropped: the step contradicts the liar's own log. |
| Hold every word about beliefs against the node's index | Not built. It is the scan that words are there to avoid. |
| Take any unacknowledged message as in flight | Not built. A node that falsifies its link records could then ignore one for a whole hold time. |
| The sender's word says that a send is overdue and unacknowledged, and then both logs are read | Chosen. On recorded everyday questions the bytes and requests did not change, and the nodes' CPU for a question rose by 11%, from 28 to 31 ms. |
