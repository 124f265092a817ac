# No LOST line for a retired node

**How it showed.** A node confirmed a write and was retired. Its witnesses and the notaries were then restored from a backup. `status` listed nothing.

**Cause.** Each node admits its own losses, and a retired one does not run.

**Fix.** `status` fetches the notaries' proofs of rollbacks. It lists a node that is out, was active under the lost seals, and whose row ends before the last of them.

**Test.** `status_lists_a_retired_node_as_lost_if_its_copies_were_all_restored` in `crates/inquest/tests/deploy/remnants.rs`.

**Wrong guess.** A first version left out a node whose witnesses had given back more than the restored notaries had. Backups of different ages do that too.

**Cost.** A node that got all of its row back looks the same, so the line says `(perhaps)`. `status` makes one more request to a few notaries.
