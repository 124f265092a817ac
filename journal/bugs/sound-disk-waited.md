# A sound disk that waited for an operator

**How it showed.** A node with its whole sealed log waited for `accept-loss` for ever, after its three witnesses came back empty.

**Cause.** It needed one sound witness, to learn of writes that were confirmed ahead of the seal.

**Fix.** There are no such writes any more. It goes on once all three have answered, unless its own disk is known to have lost a later block.

**Tests.** `a_sound_disk_is_enough_once_every_witness_has_answered`, `a_sound_disk_needs_no_operator_when_all_three_witnesses_start_empty`.
