# Sound blocks went with their disks, if only a missing block proved them

**Found by** reading the refill, after the fix for damaged blocks. Block 63 has the only way from the sealed head to blocks 0 to 62. With it gone from every copy, a new disk
got none of those, and `/ready` gave 200. After four replaced disks they were gone, although `recover` could have made them readable. The same took a retired node's whole log with its last block.

**Cause.** A keeper stored only what its head proved.

**Fix.** Once every source has said that it has nothing more that can be proven, the keeper takes the blocks in the hole on their owner's signature. Its copy is then like the source's,
so the survey, compaction, expiry and the deletion of surplus copies need no change. Answers still read pages only by hash.

Sources may show two histories. The keeper prefers the incarnation that wrote the block above the hole, and then the later block. A shorter run that it had is set aside.

| not taken | why |
|---|---|
| A store of its own for each run, as for a left branch | Those are not compacted, and one missing block can hide half a log. |
| Take them before a silent source has answered | It may have the proof, and another history could by then be too long to set aside. The keeper gives 503 meanwhile. |

A lying keeper that also has one of the owner's keys can put its own blocks in such a hole. Nothing on any disk tells them from the true ones.

**Tests.** `every_disk_can_be_replaced_in_turn_beside_blocks_that_are_gone_everywhere`, `an_abandoned_branch_does_not_take_the_place_of_blocks_that_nothing_proves`
and `the_blocks_that_a_missing_one_hides_outlast_their_disks`.

**Cost.** One more round of questions to all sources for each such hole.
