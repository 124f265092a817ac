# `/ready` ignored a change of witnesses

**How it showed.** An independent test of data loss named racks, which gave a long log three new witnesses. It replaced the disks of the former ones and the owner, and half of the log was gone. `add`, `move` and `retire` did the same to one copy.

**Cause.** A node that had once been ready never looked at its duties again. An emptied node looked only at its present ones. Damage to an old block left a node ready too.

**Fix.** Each roster version, damaged block and longer retention makes a node judge its copies again, and it gives 503 until it has. The manual has an operator wait only for the node whose disk was replaced. So a starting node also waits for the successors in each log that it may have kept under the last 64 changes of nodes. Former witnesses are asked for missing blocks.

**Tests.** `disks_can_be_replaced_in_turn_right_after_a_change_of_witnesses`, `a_witness_that_a_move_or_a_retirement_brings_is_not_ready_without_its_copy` and `a_keeper_is_not_ready_while_a_damaged_block_is_to_be_had`.

**Cost.** After racks are first named, most nodes give 503 until the logs have moved.
