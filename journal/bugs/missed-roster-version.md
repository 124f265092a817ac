# A roster version missed for good

**How it showed.** A node failed once to save a version. It looked healthy, learned no routes, and went on admitting a revoked key.

**Cause.** The version was dropped with the error, and peers named theirs only on connecting and on a change.

**Fix.** A version says who may connect as soon as it is verified. The node signs under it once it is saved, and tries that every 3 s. It also
tells a random peer its version every 3 s, and a peer that is ahead says so.

**Test.** `a_node_that_cannot_save_a_revocation_obeys_it_and_saves_it_later`.

**Cost.** One small message per node every 3 s, which keeps some idle connections open.
