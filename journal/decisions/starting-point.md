# Starting point: what was measured and dropped before any code

These figures come from short runs on a shared 32-core AMD EPYC machine, made before the design.

| cost | figure | what followed |
|---|---|---|
| Ed25519 sign, verify | 7 µs and 29 µs (aws-lc-rs); 16 µs and 33 µs (dalek) | A signature on each message and ack is 70% of a core at 20,000 a second. So sign batches. |
| SHA-256 of 1 KiB | 0.65 µs (BLAKE3: 1.6 µs) | Pages are a few KiB, so SHA-256. |
| Append and sync | 0.3 ms, and 16,000 a second for a whole disk | Ticks must stretch, and witnesses must not sync each tick. |
| Round trip between small VMs | 1.2 ms, and 90 µs of CPU | After batching, packets cost more than cryptography. |

Peers, for 100-byte events and one copy: libpeerreview 70 µs at each end and 421 to 561 B; immudb
5.2 µs and 246 B; journald with sealing 9.6 µs and 308 B. None does the whole job.

| design | why it was dropped |
|---|---|
| Fetch one vertex at a time, or level by level | In a model of 10,000 steps, 2,000 deep: 10,001 and 2,001 rounds, against 28 with shortcuts at depths 8, 64 and 512. |
| Replay a block from a snapshot for each vertex | On paper, 10,000 scattered steps are 200 million events to fetch and replay. |
| Trust a node's signed snapshot | A liar keeps a withdrawn route in it, and every later replay is clean. |
| A quorum of witnesses vouches | 120 chosen nodes own the quorums of at least 36 liars. |
| 31 notaries by lot | 11 chosen nodes stop the horizon, and 21 can split it for good. |
| Send only once witnesses have the record | Routing would stop in the partition that it has to route around. |
| Act on a message before its signature arrives | A liar never signs, and nobody can tell which end lied. |

The ideas come from PeerReview (commitments, witnesses, evidence), Secure Network Provenance (beliefs,
verdicts for each vertex), distributed time-aware provenance, Y! (why-not over intervals), and Crosby
and Wallach's history trees.
