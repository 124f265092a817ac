# A retired node's own disk could not restore its row

**How it showed.** The fleet was restored, and the only newer copy of a log was on the disk of its node, which had been retired. Its confirmed writes stayed out of the seal.

**Cause.** A retired node was not heard about its own log, since a thief of that machine can sign any head.

**Fix.** Each node saves its row in the last seal that it has seen, with the certificate, and a thief cannot make one up. A retired node offers that row, and no other head, as a witness
would offer its tail. Once it is sealed, the node asks the first three in its line to fetch the blocks.

**Tests.** `a_retired_node_gets_its_sealed_row_back_from_its_own_disk` and `but_no_row_that_it_has_made_up` in `crates/lab/src/sim/losses/remnants.rs`.
`status_lists_a_retired_node_…` in `crates/inquest/tests/deploy/remnants.rs` ends by starting the node.

**Cost.** While it runs after that, the node sends three small messages a second. A thief can have a true row sealed and withhold its blocks, as any lying keeper can.

**What is left.** Blocks beyond that row have only the node's signature. So has a row whose signers have mostly been replaced since.
