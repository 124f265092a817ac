# Founders that sealed a second history

**How it showed.** A cluster was founded with one node, or four, and grew. The founders came back on empty or old disks with their first
roster, sealed by themselves, and confirmed writes that no other node had.

**Cause.** Their roster named nobody who knew better, and they refused the later nodes' keys.

**Fix.**

- A node that is refused connects once more, with no key, and offers the roster versions that the other lacks. The root's signature is their
  authority, so the port opens to nothing else.
- A node that shows a key which it once had is offered the versions up to the one that replaced that key, and stops.
- A fleet that starts cold listens for 3 s before it votes, which is longer than a node waits to dial again. A notary greets back nobody
  meanwhile. So one that is greeted back by more notaries than may lie has joined a running fleet, and stops listening.
- A notary that learns of more nodes asks them too for later seals.

**The first fix** made up to three empty nodes wait while any unlisted key dialled them, until an operator pushed the roster. It missed old disks
and larger rosters, and a revoked monitor that kept calling held up a wiped notary of three for good.

**Tests.** `crates/inquest/tests/deploy/founding.rs`, `crates/seal/tests/histories.rs`, and `a_node_that_is_refused_offers_…` in `crates/net/tests/connections.rs`.

**Cost.** A cold start seals 3 s later, and so does every start of a cluster of one node. Whoever knows the cluster's identity can learn a node's roster version number.

**What no fix can do.** If no later node can be heard in those 3 s, founders on old disks see exactly what they saw after a power cut at the time of
the backup, and empty ones what they saw on their first day. Both must seal then. A mark beside the key goes with the same disk.
Founders that were [retired or moved](retired-founder-sealed-alone.md) are dialled too.

**When the two histories meet.** A fleet that is sealing keeps its own. Otherwise the later seal wins, if enough notaries that are still listed signed it.
Either way each node whose log is given up admits the span, and [takes its writes back](lone-founder-lost-its-writes.md).
