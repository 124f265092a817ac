# A lie in an old block that was damaged

**How it showed.** The only correct witness replayed its backlog, found the block with the lie damaged, and went on. The block was repaired, and the lie was never proven.

**Cause.** The replay went back only for blocks older than any that the copy had had.

**Fix.** It notes the blocks that it leaves out, and goes back when they turn up.

**Test.** `a_lie_in_an_old_block_that_is_found_damaged_is_proven_after_the_repair` in `crates/proto/tests/copies/draws.rs`.

**Wrong guess.** The first versions of the test passed without the fix: a replay that had begun went on by itself, and a damaged root page alone does not stop one.

**Cost.** The blocks after the damage are replayed twice. A restart forgets the note.
