# An accepted loss said `retry`

**Found by** two independent tests on real processes: one of recorded histories, and one of upgrades.

**Cause.** Two. The search for a node's notes rightly found that the page was lost, and `chains` turned that back into a missing page.
And a node of another release serves only the blocks that the asker names. When the lookup that explains a missing page lacked a page itself, the
asker named the lost block again, and never the one that tells of the loss.

**Fix.** Lost notes stay `Unknown::Lost`. `Loss::explaining` reports the page that it lacks itself.

**Test.** `notes_that_were_lost_with_a_whole_log_are_a_permanent_gap` and `a_whole_loss_is_found_by_an_asker_that_fetches_block_by_block`.

**Cost.** None.
