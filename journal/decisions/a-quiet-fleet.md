# A quiet fleet

## The problem

1,000 idle nodes used 17 to 31 cores and 200 sockets each, and on 10 cores they never came up. On 300 nodes, a node that was no notary took 0.39% of a core
and held 63 sockets, for 8 peers, 3 witnesses and 3 logs to keep.

## The floor

An idle node closes and copies a block each second, and checks a certificate: about 0.35% of a core. A notary checks a head of every node for each seal, at
15 µs each in a batch. So 1,000 nodes and their 166 notaries need about 3.5 + 4 cores, and have no slack on 8.

## Causes

Each was a reaction to lateness that made more of it.

| cause | change | gain |
|---|---|---|
| A node that saw no seal dialled four new notaries at each timeout. | It keeps to a circle of ten, and changes one every 3 s of trouble. | With the next two: 200 sockets to 31 at 1,000 nodes. |
| Gossip kept every connection open, and idle ones lasted 60 to 120 s. | They close after 12 s, except those of links and between notaries. | Not measured alone. |
| A notary asked two samples of 64 nodes at its start. | One. | 10 sockets a node, by count. |
| On one host, the line of witnesses searched the whole ring twice. | Counts end each search. | Not measured alone. |
| Wishes, questions and whole seals were repeated at a fixed pace. | They back off in fleets of over 256. | With the rest: 31 sockets to 23 while sealing lags. |
| Timeouts began afresh at each height, so a busy fleet replaced every leader. | A notary allows for its own slow work and the median round trip. | In the simulator, 100 nodes at 0.9 s round trips: 13 leaders a minute after this alone. |
| Two slow seals without a head counted as a leader's fault, and every notary complained to every other. | The same allowance applies to that. | From 13 leaders a minute to none. |

The last was the wrong guess: the timeouts looked like the whole cause, and a real run of 1,000 nodes still stopped at its eighth seal with only them stretched.

## Signatures

Per signature in a batch of 1,000, the multiplication takes 6.5 µs, and each of two points takes 3.7 µs to unpack. With curve25519-dalek's AVX-512 backend
the first is 2.7 µs, and in a batch of 111 it goes from 9.0 to 3.7. Keeping public keys unpacked would save 3.7 µs more, but needs a batch verifier of our own.

To let each notary check only a secret sample of heads gains nothing: over a third of the notaries must object to stop a seal, so each has to check two thirds.

## What is left

The target, 1,000 nodes on 8 cores sealed within 60 s, is not met. One run each, on a busy machine, without link-time optimization:

| build | after 75 to 90 s | cores that it got | median node |
|---|---|---|---|
| The circle and idle connections | Stuck at seal 5, with 946 nodes overdue | 7.9 | 0.41% of a core, 31 sockets |
| And backoff, stretched timeouts, AVX-512 | Stuck at seal 8 | 5 to 6 | 0.32%, 23 sockets |
| And the allowance for missed heads | Seal 15, with every node recording, 22 overdue and the horizon 19 s behind | 7.9 | 0.45%, 25 sockets |

The cores are simply full: the nodes' own 0.45% is over half of them. The next steps are to keep keys unpacked, to spare a notary its third and fourth
check of each certificate, and to cut the 30 wakings a second of an idle node's network thread, which are two fifths of all the CPU.

## Towards 10,000 nodes

`cargo run --release -p inquest-seal --example scale -- NODES 5`, on busy cores, with the AVX-512 backend and no link-time optimization. It leaves out TLS and disks. One run each.

| nodes | leader | it sends | notary | horizon behind, at worst |
|---|---|---|---|---|
| 1,200 | 9.2% of a core | 3.5 MB/s | 4.3% | 2.3 s |
| 2,400 | 20.7% | 8.3 MB/s | 9.0% | 2.5 s |
| 10,000, extrapolated at one seal a second | about 90% | about 70 MB/s | about 40% | not known |

So the target of half a core is missed. The simulation's own cost grows with the square of the fleet, and 10,000 nodes were not run.

## A second look

300 idle nodes on eight busy cores, by `perf` and by the threads' counts of wakings. CPU times on that machine varied by a factor of 1.7, so only shares and counts are given.

| found | change | gain |
|---|---|---|
| A notary that [listens](../bugs/founding-twice.md) at a cold start answered no greeting, but sent one back. So every pair of them kept that up for 3 s, at the 64 requests a second that a peer is allowed, and no allowance was left for the canvass. On 1,000 nodes that would be 1.7 million messages a second. | It sends nothing back, and greets those that it has not heard as soon as it has listened. | A notary's thread woke 2,200 times until the fleet was up, and now 660. |
| Signatures were 40% of the idle fleet. | [Keys stay unpacked.](unpacked-keys.md) | A quarter of that, or half with the AVX-512 backend. |
| A notary that canvassed built the set of all who had not answered, for each message. | It looks for the first. | Not measured alone. |
| Each head's peaks were computed and hashed once to prove it, and again to keep them. | Once. | One hash of the peaks in three. |
| The scrubber read a file's whole table each second, to find the first block. | It reads one slot. | 8% of an idle witness's samples. |
| It also read 32 blocks a second of each log. Short runs hide that, since it rests after each pass. | Four, once a log has over 4,096 blocks. The weekly pass is as before. | 112 reads a second, by count. |
| The noted tables were worked out from the rules for each block. | Once. | 2% of an idle owner's samples. |

With the unpacked keys alone, the simulated leader of 1,000 nodes takes 4.7% of a core and a notary 2.1%, with the AVX-512 backend and link-time optimization.
For 2,400 nodes, on busier cores, they took 16.3% and 6.5%. That extrapolates to 47 or 68% for the leader of 10,000, so the target is not shown to be met.
