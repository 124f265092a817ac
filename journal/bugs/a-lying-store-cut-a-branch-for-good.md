# A store that lied for a moment cut a branch for good

**Found by** the first sweep of [sequences with an archive](../runs/sequences-with-an-archive.md), in 2 of 100.

**How it showed.** A fleet was restored and recovered while the store gave half of some objects, with no error. The witnesses took the end of the abandoned branch, and not the blocks below it.
The store was then mended. The writes in those blocks never came back, and a confirmed drop stayed undone.

**Cause.** A wrong object counts as no copy, since a liar can upload one. That was final in three places:

| who | what it took for final | now |
|---|---|---|
| The witness | A branch whose last block it had | It takes one further down that reaches no snapshot. |
| The witness | One search for each doubt | It searches again after 10 s, and then after twice as long each time, up to a day. |
| The owner | A hole in a keeper's branch | It asks for that one block whenever the keeper shows the branch, and reads the branch again once it comes. |

**Test.** `a_branch_that_a_lying_store_gave_only_in_part_is_taken_again`.

**Cost.** About 45 searches for each doubt in 30 days, at each of its three witnesses. In a fleet with an archive, one small message every 16 s for each branch with a hole.
After a long lie, the writes take about as long again to return, unless a witness is restarted.
