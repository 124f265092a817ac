# Old blocks were given up in silence

**How it showed.** An independent tester of the refill fix emptied a node's three witnesses, and then the node before they had refilled. All four gave the old blocks up.
`status` had neither `COPIES` nor `LOST`, and `inquest_missing_copies` was 0.

**Cause.** A copy with a gap that is given up counts as complete, so that nothing waits for ever. Nothing told such a gap from an expired or an admitted one.

**Fix.** An owner whose log lacks unexpired blocks that nobody has, with no loss admitted after them, reports no whole copies. `accept-loss` then signs their span, which puts
the node under `LOST` and makes a permanent gap. The node does not sign it by itself: an admission cannot be taken back, and an old disk may still have the blocks.

**Tests.** `an_owner_tells_of_sealed_blocks_that_nobody_has` and `old_blocks_that_nobody_has_are_reported_until_an_operator_accepts_their_loss`.

**Owners that do not record.** Their keepers called such a copy whole, as `retire` needs, so `status` showed nothing. A keeper now replies with the end of the hole. `retire` counts that
copy, and `status` counts it only if the owner has admitted a span with that end. A retired owner can admit nothing, so it stays under `COPIES` for the retention period.
Test: `a_keeper_tells_of_a_gone_owners_blocks_that_nobody_has`.

**Open.** The asker's own gap for the unserved blocks still has `retry` true.

| option | verdict |
|---|---|
| Call a missing page permanent if an admitted span covers the question's time | A page has a block number and no time, and a span has times and no numbers. Most spans are of blocks that the sealed log never had. A node whose keepers are only down would get a false "will not help". |
| Admit block numbers as well | That takes a new kind of evidence. An old disk could still fill the gap. |

Test: `known_issue_blocks_whose_loss_is_accepted_leave_only_permanent_gaps`.

**Open: a hole can hide the present.** An independent tester of this fix cleared block 15 in all copies and accepted the loss. `get` about now then exited 3 with no tuples. With block 14 it was complete.
Every task first seeks the lookback's cutoff (`Frame::focus`), and block 15 holds the fork of the history tree over blocks 0 to 15. A shorter `--lookback` gives a complete answer.

| option | verdict |
|---|---|
| Read from position 0 if the cutoff is missing | The floor decides where standing causes end. A keeper that withholds one page could change a complete answer. |
| The same, only with an admitted span | The answer would still depend on whether an old disk serves the page. To be the same for all, the floor must follow from the span, and so be part of every request and saved answer. |
| Have `accept-loss` log a total loss | That gives up every intact block up to now. |

Test: `known_issue_the_present_can_be_read_after_the_accepted_loss_of_any_old_block`.
