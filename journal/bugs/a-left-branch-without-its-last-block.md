# A left branch without its last block said `retry` for good

**Found by** the test of sequences (`3065 quarantine:2 restore-behind:4 damage:2`, and one seed in 650). No `get` could read any of the branch, and its gap said `retry`.

**Cause.** Every lookup starts at the root page of the last block. An asker who does not get it cannot tell a lost block from keepers that are down.
A damaged root was rebuilt only from a stored label in the log itself, and not if the block had been set aside or its label was damaged too.

**Fix**, in three parts.

- A branch's keeper rebuilds the root and the forks from the heads on both sides of the block, and from whatever pages the disk has.
- If every source has denied the block, the keeper serves a *loss notice*: a page whose hash follows from the head. With it the gap is permanent. It is in the proof, so `check` agrees.
- The blocks before it are [copied all the same](blocks-that-nothing-proves.md), and the next `recover` lists them as a branch of their own.

One liar can serve a notice while all correct keepers are down. It could already make that gap permanent by serving the root alone. The answer is partial either way.

| not taken | why |
|---|---|
| Call the gap permanent always | It is not while the only keeper is down. |
| Have the operator accept the loss | A row merges its losses by block number, and those of a branch would cover sound blocks of the log. |

**Tests.** `damage_to_the_label_and_the_root_of_a_left_branch_costs_no_write`, which was expected to fail before;
`a_left_branch_that_has_lost_its_last_block_is_a_permanent_gap_until_the_rest_is_listed`; and two sequences that failed before.

**Cost.** One more round trip for a `get` that cannot read its branch.

## Witnesses at 503 while the only keeper is down

That stays, as a limit. The keeper may be gone, or be about to return with the only copy. In the second case its disk must not be replaced yet, and 503 at the witnesses is what says so.
Starting or retiring it ends the wait: `a_left_branch_is_waited_for_until_its_only_keeper_is_back_or_retired`.
