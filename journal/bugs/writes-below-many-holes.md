# Writes below many holes did not come back

**Found by** fresh seeds of the simulator (`what-fresh-seeds-found.md`), and shown on real processes by an independent test of restores.

**How it showed.** The only copy of a lost branch had twelve damaged blocks above a confirmed write. The write was in no answer.

**Cause.** The owner stopped reading at a hole, and its keeper showed it only eight pieces. The survey looked at as few.

**Fix.** A keeper that lacks a block already names the last one that it has before it. The owner now goes on from there, so one reading covers the branch. The survey searches all pieces for one that the owner could go on from.

**Test.** `a_write_below_many_holes_comes_back`.

**Cost.** One round trip for each hole.
