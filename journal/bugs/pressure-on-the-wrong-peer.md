# A flood cut links between correct nodes

**How it showed.** One node offered just under the limit for a peer. Its neighbour passed that on with a little of its own, and was cut off. On a small node, a peer within its
limit left no room for inputs.

**Cause.** The limit was for each peer, whatever the state held, and a relay's messages counted as its own.

**Fix.** That limit is gone. The state has one limit, each step's growth is charged to its source, and the heaviest source may fill seven eighths. Then it is refused or cut off, and
the rest is there for the others. That alone still cuts a relay wherever a later node is fuller. So a node tells its heaviest peer how many messages it has room for, and that peer
tells its own source a thirty-second less. The tightest allowance is the origin's.

**What failed.** Every rule without a message is the same at each hop, so the fullest node cuts first and not the nearest. Deadlines that shrink hop by hop need seconds for each hop.

**Tests.** `a_flood_that_correct_nodes_pass_on_…`, `a_peer_that_fills_the_memory_…` and their neighbours in `proto/src/recorder/tests/capacity.rs`.

**Still open, and why.** Take a line O, R, H, in which O gives R more and more, and H tells R that it has room for N messages. Either O floods and H is correct and small,
or O is correct and H lies. R gets the same messages in both cases. It cannot leave out a send, which a replay would prove, and H cannot skip one. So once R has more than N
to pass on, it must drop O, or go on and be dropped by a full H. The first cuts a correct link if H lies, and the second if O does. No rule at R is right in both. H's log
would not settle it, since a liar can really fill its state. Only a limit for each origin that the whole fleet can hold would, and the roster knows neither rooms nor links.

So the line is drawn at a quarter of R's state. Below it R goes on, and a hub that is full by then cuts a correct relay. Above it R drops or refuses O, and a liar
can pose as a smaller node. Each side has a `known_issue_` test in `capacity.rs`.
