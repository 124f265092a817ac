# A sealed write was reported as not made

**How it showed.** An independent tester of the core filled a node's disk for 13 s while an application sent one batch. Its only reply was `the node is not recording yet: it has stopped`,
which says that nothing was logged. The batch was logged and sealed.

**Cause.** Once there was room, the recorder stored a block with the write, and then waited for a neighbour's renewals before it reported anything. The block was sealed meanwhile, so
`Confirmed` came before `Logged`. The node then dropped the ticket with no answer, which reads as a stop. A roster change in a pause closes a block before the same wait.

**Fix.** The recorder holds a write's confirmation until it has reported it as logged, whichever path closed the block.

| option | verdict |
|---|---|
| Report before the wait | It covers only the paths that are known, and would give watchers changes that are not durable yet. |

**Test.** `a_write_that_waited_for_the_disk_is_logged_before_it_is_confirmed`.

**Cost.** Such a write gets both replies once the wait ends, within half a hold time.
