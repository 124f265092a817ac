# A replaced key extended its node's row

**How it showed.** A lying notary passed on heads signed with a node's replaced key. They were sealed, and the rebuilt node waited for blocks that nobody had.

**Cause.** A head could be under any version from that of the row on, and the row's version moves only when the new key seals a head.

**Fix.** Notaries take a head or a list of holders only from a node that the sealed roster has as active, under that key, and vote against a proposal with any
other. It is an objection and not a rule of validity, so that they can still follow a seal that notaries of 0.2.0 have made. Keepers take no unsealed
blocks under such a key either.

**Test.** `a_replaced_or_quarantined_key_adds_nothing_to_its_nodes_row`.
