# Depth: prefetch by key, not shortcuts in messages

## Problem

Following pointers costs a round trip a hop. The target is a chain of 2,000 hops in 50 round trips.
The baseline took 371 for 44,738 vertices on 20 nodes.

## Options

| option | adds to the log | status |
|---|---|---|
| Follow pointers | nothing | Built: the baseline. |
| Shortcuts: each message names its ancestors at depths 8, 64 and 512 | A depth for every belief, and up to three pointers for each deep receive | **Not built.** A model gave 28 rounds. The record format had room for it until `3964fe4`. |
| Forward from node to node | nothing | Not built. 2,000 hops of 10 ms each way is 20 s on paper. |
| Pointers first, checks afterwards | nothing | Built in `f54f2a1`. Kept only for chains without a family. |
| Prefetch by key | nothing | Built and kept. |

Shortcuts need the engine to carry a depth through every event of every program, on a recording path
that already misses its CPU target, to help a rare question. That decided it before any measurement,
so the two were never compared side by side.

## Prefetch by key

The messages of one long computation share their first column. After 10 round trips the asker asks the
node at hand for all receives with that value. The node also names the peers that it shares the value
with, which reaches the coordinator and then every worker in two more rounds. With 20 ms round trips, a
straight chain of 2,000 hops and 49,991 vertices on 300 nodes took **16 round trips**.

It is untrusted: the verdict asks for what it needs and ignores the rest.

## Pointers first

The asker follows only the pointers, which needs no index and no confrontation, and then checks each log's part in one
request. It makes a hop cheaper, and does not make them fewer. To compare, I turned off the test for a family in
`pace.rs` at `a7477cd`. One run each of `lab bench deep --hops 1400`, with 20 ms round trips, on 60 idle nodes and a
busy machine; each answer had 49,400 to 50,000 vertices, and verified the cause.

| chain | pointers first | prefetch by key |
|---|---|---|
| straight | 553 round trips, 15.9 s, 3.4 MB | 18, 1.2 s, 2.4 MB |
| braided | 688, 20.4 s, 4.9 MB | 18, 1.4 s, 3.7 MB |
| ping-pong | 632, 17.1 s, 3.9 MB | 16, 1.2 s, 2.5 MB |

## Limits

- It does nothing for routing, where the prefix is the whole key and its family is the whole fleet. The
  chase after a withdrawal is 50 to 170 hops deep, and costs up to as many round trips. It is followed by
  [pointers first](everyday-tail.md).
- A deep question about a small part of a huge job fetches too much, up to 8,192 receives a node.
