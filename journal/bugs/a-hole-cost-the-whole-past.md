# `accept-loss` gave up a whole past for one block

**Found by** the sequence test (seed 229), and by an independent test of the fixes for lost data. Every copy lacked one block since the last snapshot, the node restarted, and after
`accept-loss` all earlier time was a gap. The same happened to a log that had lost its end and had a hole too.

**Cause.** "The state cannot be rebuilt" and "nothing of the log is left" were one case. The next block then began a new history tree, which every reader takes for a total loss.
The plan of an era knew that, and so took no head at all if each would leave the owner waiting.

**Fix.** The state is lost only as far as blocks are. To go on with the same tree takes just the root page of the sealed head, from the node's disk or from any keeper.
The node logs its remaining inputs again, as after a lost tail, and admits the blocks that nobody gave. Their writes still return from a late keeper. A plan prefers a head that the owner can
go on from, and otherwise takes the latest. The command then accepts the hole too.

Two smaller faults of the command went with it, both found by independent tests. It refused while any other log had an earlier doubt; it now counts only new ones.
And the doubt that it signs moved no metric; `inquest_nodes_with_lost_data` now counts doubts and sealed losses.

A later independent test found the command refusing, and pointing to `--whole-log`, when it ran just after a power cut. It had made its plan while the node still searched, which doubted every log.
It now waits up to 8 s for the search, and plans once the node reports its loss (`a_lost_end_is_accepted_while_the_fleet_still_starts`). Other losses of a starting node take those 8 s longer to accept.

**Tests.** `sim/losses/holes.rs`, and `deploy/losses.rs` on real processes, which also has the missing test for a lost end beside silent witnesses.
`damage_to_the_last_sealed_block_costs_only_that_block` was expected to fail before.

**Cost.** Up to 5 s more in `accept-loss`, if the last block is gone and a keeper is on 0.4.0. A block that is missing altogether still hides those that only it proves.
