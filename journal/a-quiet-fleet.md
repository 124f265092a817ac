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

1,000 nodes on 8 cores were not sealed within 60 s in either of two runs. Both were before the last change, and in the second, other work left them 5 to 6
of the cores. Nodes that were no notaries took 0.3 to 0.5% of a core. The next steps are to run that again on quiet cores, to keep keys unpacked, and to spare a
notary its third and fourth check of each certificate.
