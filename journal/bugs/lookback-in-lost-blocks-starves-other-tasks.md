# A lookback that began in lost blocks kept sound pages from being served

**Found by** the simulator, in seeds 7037339134 and 7037340220. A `why` had a gap with `retry` ("neither it nor its witnesses
served its log") for a page of notes in block 22. The node was up and had that page. Its accepted loss was blocks 0 to 15.

**Cause.** Most tasks first need to know where the lookback begins in a log. If that place is in a lost block, the asker
fails those tasks and runs the rest: confirmations and notes. The node that served the request ran none at all. So a task
whose pages were sound got none of them whenever it shared a request with one that needed the lookback. The asker gave up
at that task's first page, which no loss explains.

**Fix.** `Frame::rehearse` drops only the tasks that need the lookback, as the asker does.

**Test.** `blocks_that_no_disk_has_after_a_restore_are_a_permanent_gap_once_that_is_accepted`.

**Cost.** None in a whole log.
