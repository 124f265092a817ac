# What a witness verifies of each block

## Problem

Three witnesses replay every event, so replay is the largest cost in a node. With 16 nodes at 20,000
events a second, `perf` put 48% of the samples of three nodes in the witness thread (commit 2fe73cf).
At least 14% of that thread was Ed25519, for the peers' commitments.

## Options for the signatures

| option | result |
|---|---|
| Verify each commitment alone (2fe73cf) | At least 14% of the witness thread. |
| Verify a block's commitments as one batch, and each alone only if that fails (c184acf) | 6% of it. Chosen. |
| Each witness verifies a third, or a secret sample | Not built. One forged receipt would pass whenever the witness that has it colludes, or by chance. |
| Chain the commitments by hash, and verify each peer's last in a block | Not built. It adds 32 bytes to each commitment and complicates retransmission, to save at most the 6% that is left. |
| Skip heartbeats | Unsound: a forged empty span is how a liar would skip a withdrawal. |

Both profiles were taken on a busy machine, and the engine got quicker in between. In the second, the
witness thread is 42% of the node; of the thread, the engine is 42% and the auditor's own code 4%.
Commitments that are kept only as acknowledgements are not verified: a forged one proves nothing.

## Blocks stream past

A witness used to decode a whole block before it replayed any, at about 200 bytes a record, and skipped a block that took
over 1 GiB. Now it decodes a page at a time, and keeps two secret 32-bit hashes of each record: one to tick off the block's
run, and one to check later snapshots against. After a false run it goes on from that run and not from the truth, because
rebuilding the truth would need the records again, and the owner is convicted by then.

A cap for each log would have to fit the largest correct router, and 120 liars can all name one witness. So the cap is on the
sum, and the heaviest state gives way.

## Going on after a lie

The engine has already taken the honest step when the difference shows. Starting again from a snapshot
each time would let a liar make its witnesses replay up to a whole epoch for each step. So the auditor
takes back only the keys that differ, by lookups in the log, and restores what the node logged. It
falls back to the snapshot when one step is wrong in over 4,096 keys.

It does not stop comparing for the rest of the block either. A liar could open each block with a
departure that cannot be proved, and lie freely after it. It tests at most 4,096 claims a block, and
64 once the node is a proven liar.
