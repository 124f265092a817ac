# Questions that were asked twice

## Problem

On [2,400 nodes at the full rate](the-tail-on-the-whole-fleet.md), a gateway collapsed at 13 questions a second, and a cold command beat it. I blamed its CPU, its cache and its
queue for memory. All three were improved, and on 200 machines `bf384f1a` still collapsed:

| asked | p50, p99 | CPU: gateway, client | refused |
|---|---|---|---|
| 150, 5 a second | 0.69 s, 4.6 s | 361, 235 ms | 0 |
| 260, 13 a second, at each of three gateways at once | 7.5 s, 25 s, of those answered | 510, 269 ms | 6 |
| | 8.6 s, 36 s | 414, 264 ms | 0 |
| | 12 s, 41 s | 460, 286 ms | 0 |
| 10 cold commands at each of four clients | 0.29 to 1.1 s, 1.1 to 1.6 s | 694 to 1,232 ms in all | 0 |

No answer was wrong. A fourth gateway did not start, as I had mistyped its log level.

But two of those gateways' own metrics said that a walk took 0.3 to 0.4 s, and counted over 410 walks for 260 questions. Their clients had each received over 4 GB, on links that carried 50 to 80 MB/s.
I had only ever profiled the gateway. The benchmark's `bytes` are what the gateway fetches, and not what it sends.

A gateway leaves the fleet's notes out of a proof, and the client fetches the pages that it lacks. Both kept those on a shelf with equal room for each node, which is 112 KB at this size.
If one node's pages for the span were not on both shelves, the client asked the whole question again, with every node's notes in the proof.
The gateway also shared a span's notes between questions only if the shelf had them all. Smaller fleets have larger rooms, so no run on one machine could show it.

## Options

| option | result |
|---|---|
| Larger rooms | Not built. A question may read more of one node than the shelf could give to all. |
| Let a busy node borrow idle room | Not built. A gateway follows the notes all the time, so every room fills. |
| **Serve pages from the notes that the proof was made with, and collect them apart from the shelf** | Built (`notes/relay.rs`). Whole notes are now shared wherever their pages came from. |

## Its own gain

Both builds asked the same questions of one fleet on 140 machines, each with its own gateway and client, starting at about the same time. They differ in this change, and in one for small questions beside large ones.
Each row is one run, and machines differ in speed by up to a factor of 2.

| | a second | p50, p99 | CPU: gateway, client | walks, questions | MB that the client received |
|---|---|---|---|---|---|
| `bf384f1a` | 5 | 1.6 s, 7.0 s | 518, 294 ms | 186, 120 | 2,247 |
| `f768b4b3` | 5 | 0.42 s, 2.1 s | 301, 137 ms | 120, 120 | 830, with planting |
| `bf384f1a` | 13 | 22 s, 64 s | 691, 324 ms | 482, 260 | 4,862 |
| `f768b4b3` | 13 | 0.54 s, 3.8 s | 240, 137 ms | 261, 260 | 1,662 |

## What is left

- A client still receives 6.4 MB a question, which at 13 a second is about all that such a link carries. No walk took over 2.5 s, and 93% took under 1 s. So the bytes of a proof come next.
- The benchmark's client lives on, and keeps its notes. A command with `--gateway` fetches them each time. That was not timed at this size.
- Notes that lack a node's page are not shared, so they can still fall back on asking twice. One question of 380 did, for a reason that I did not trace.

## The next question for many machines

What is in a proof at this size and rate, how much of it do questions share, and where does a client's time go? One machine holds neither the hubs nor the pages of such a fleet.
It takes the 140 machines that the full rate needs, for one short run whose replies are kept. All else can then be measured on those, on one machine.
