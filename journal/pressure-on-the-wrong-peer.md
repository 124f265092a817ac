# A flood cut links between correct nodes

**How it showed.** One node offered just under the limit for a peer. Its neighbour passed that on with a little of its own, and was cut off. On a small node, a peer within its
limit left no room for inputs.

**Cause.** The limit was for each peer, whatever the state held, and a relay's messages counted as its own.

**Fix.** That limit is gone. The state has one limit, each step's growth is charged to its source, and the heaviest source may fill seven eighths. Then it is refused or cut off, and
the rest is there for the others. That alone still cuts a relay wherever a later node is fuller. So a node tells its heaviest peer how many messages it has room for, and that peer
tells its own source a thirty-second less. The tightest allowance is the origin's.

**What failed.** Every rule without a message is the same at each hop, so the fullest node cuts first and not the nearest. Deadlines that shrink hop by hop need seconds for each hop.

**Tests.** `a_flood_that_correct_nodes_pass_on_…`, `a_peer_that_fills_the_memory_…` and their neighbours in `proto/src/recorder/tests/capacity.rs`.

**Still open.** A liar can name any allowance, so one binds only a source that has filled a quarter of the node's own state. A hub that is full before the origin's neighbours are a
quarter full still cuts correct relays. And a liar can keep a source that heavy from growing by more than a quarter.
