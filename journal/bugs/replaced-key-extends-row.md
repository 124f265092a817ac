# A replaced key extended its node's row

**How it showed.** A lying notary passed on heads signed with a node's replaced key. They were sealed, and the rebuilt node waited for blocks that nobody had.

**Cause.** A head could be under any version from that of the row on, and the row's version moves only when the new key seals a head.

**Fix.** Notaries take a head or a list of holders only from a node that the sealed roster has as active, under that key, and vote against a proposal with any
other. It is an objection and not a rule of validity, so that they can still follow a seal that notaries of 0.2.0 have made. Keepers take no unsealed
blocks under such a key either.

**Test.** `a_replaced_or_quarantined_key_adds_nothing_to_its_nodes_row`.

**The same kind, elsewhere.** A lying witness could show a starting node unsealed blocks under its former key, and the node built on them. Refusing
all such blocks was the first idea, but they hold confirmed writes if the notaries have been rolled back. So a node refuses them if the key was
quarantined, or if it was recording on this disk when the key was replaced (`a_tail_under_a_former_key_is_not_taken_up`). For a node that is rotated while it is down, see [the next bug](rotated-while-down.md).
