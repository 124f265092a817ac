# What a seal costs at 2,400 nodes

The first version met the CPU budget with nothing to spare for sockets, and its leader uploaded 34 MB a second. Figures are
from `examples/scale 2400 6` in `crates/seal`, on a machine that was busy with other work, so CPU varies by a fifth between runs.

| | commit | CPU: notary | leader | mean node | leader sends | notary saves | proposal to seal |
|---|---|---|---|---|---|---|---|
| Single checks, whole extensions | `4c2b988` | 16.0% | 28% | 2.97% | 33.9 MB/s | 1.48 MB/s | 652 ms |
| Batches, and peaks kept at notaries | `b112511` | 9.0% | 34% | 1.70% | 8.1 MB/s | 0.42 MB/s | 292 ms |
| Batches at the leader too | `4a8231f` | 10.0% | 30% | 1.89% | 8.1 MB/s | 0.42 MB/s | 361 ms |

**Signatures.** A notary checks 2,400 heads and 530 votes for each seal.

| option | outcome |
|---|---|
| Each notary checks only some heads | On paper, each head needs 253 of 397 checkers to be sure of a correct one in every quorum. That saves a third. |
| Batches beside strict single checks | A signer can bend a signature so that only a batch accepts it. Its head would be sealed, and useless as evidence. |
| Batches, and a single check that falls back to the batch's rule when AWS-LC refuses | Taken. Both accept the set of ZIP 215, and honest signatures never reach the fallback. |

`examples/signatures` gave 34 to 54 µs for a single check on the busy machine. In a batch it gave 43 µs each for 5
signatures, 27 µs for 67, 17 µs for 265 and 15 µs for 2,400. The price is a second Ed25519 library in what an asker trusts.

**Bytes.** We wanted notaries that keep nothing but the table, with each head carrying its log's peaks. For a log of 30 days
that made a head about 600 bytes. Notaries now keep the peaks, which the head's root vouches for, and a head is about 170.

**A wrong guess.** We expected batches to halve the leader's CPU. The change was within the noise, and a later run of the same
code path gave 25%. We did not profile the leader alone. It handles some 4,800 forwarded reports and 1,200 sends a second,
and it is what limits a larger fleet.

## 10,000 nodes

`scale` cannot hold so many. `examples/leader` runs the leader and one notary, and the other notaries carry reports and vote as that one does. One run each, on a busy host with thin link-time optimization:

| | leader | seals | horizon: median, worst |
|---|---|---|---|
| 700 nodes | 3.0% of a core | each second | 1.8, 2.3 s |
| 10,000, as if relays sent in no time | 58% | 6 in 18 s | 4.9, 6.3 s |
| 10,000, with the relays' time, the node's allocator, and signatures in batches of 1,024 | 45% | 6 in 30 s | 8.5, 11.6 s |

We had taken signatures for the limit. It is the network: a seal's changes go to 40 relays and from each to 40 notaries, at 1 Gbit/s. Slower seals have more blocks in them, and the last had 8.4 MB.
So the leader is under half a core only because it seals seldom, and **the target is missed**. A third level of relays would halve the time, and coded pieces through all notaries would remove it. Neither was built.
