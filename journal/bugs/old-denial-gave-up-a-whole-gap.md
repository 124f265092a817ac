# A denial from 0.4.0 gave up a whole gap

**How it showed.** An independent test of data loss accepted the loss of one block under 0.4.0. It then upgraded the log's keepers one at a time on empty disks, and waited for each `/ready`. All history before that block was gone.

**Cause.** An empty `Fetched` counted as "I have nothing of this gap". From 0.4.0 it means only "I lack this block".

**Fix.** Before a keeper gives up an owed gap of more than one block, it asks those who gave an empty reply to confirm it (`AskBelow`, `NothingBelow`). Release 0.4.0 drops that question, and a silent source is waited for. So the keeper gives 503 until its sources are upgraded, and then copies the rest.

| option | verdict |
|---|---|
| Work out the heads below the hole, and ask 0.4.0 for those | Not built. The hole may hold the only way to them, as block 63 does. |
| Have every denial confirmed | Not built. Any accepted or expired hole would stop an upgrade in place. |
| **Have it confirmed where more than the denied block is owed** | Taken. |

**Tests.** `copies_that_stop_at_a_hole_beside_an_earlier_release_are_not_ready_until_they_get_the_rest` and `a_keeper_that_lacks_only_the_denied_block_is_ready_beside_an_earlier_release`.

**Cost.** One more round trip for such a gap. An upgraded node that lacks several blocks in a row, whose loss is not in the seal, gives 503 until the log's other keepers are upgraded too, even if they lack the same blocks.
