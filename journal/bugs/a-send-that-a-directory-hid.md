# A send that a directory hid

**Found by** the search of all single edits (`lab simulate --case rival:27/2`), once a replay had stopped comparing a whole table after each change of a link.
`effects` at a liar left out two sends and exited 0.

**Cause.** The liar's later directories hid a block from searches. The replay found the sends owed, and tried `Inconsistent` at the end of the block.
That claim looks the key up in the block itself, so it did not hold, and the replay forgot the sends. Only a later comparison of the whole table had met them again, by luck.

**Fix.** A send that is still owed when the timeline has no more changes in its block makes the replay false, whether or not a claim holds. The search of directories then gives the evidence.

**Test.** `every_promise_holds_under_each_single_edit`, where ten cases fail without it.

**Cost.** None.
