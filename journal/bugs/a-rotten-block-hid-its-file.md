# One rotten block in the store hid the rest of its file

**Found by** [sequences with an archive](../runs/sequences-with-an-archive.md), seeds 3 and 2524.

**How it showed.** The store changed some uploads, and the fleet was then restored. A write stayed a gap, although the store had a sound copy of its block.

**Cause.** The search for what lies below a hole tried only the last block of each copy. And a branch ended at its first hole.

**Fix.** It passes over up to eight rotten blocks in a row. A branch goes on below a hole, and its keeper tells the owner where.

**Test.** `a_rotten_block_in_the_store_hides_none_below_it`.

**Cost.** A liar's copy takes up to nine reads to dismiss, where it took one.
