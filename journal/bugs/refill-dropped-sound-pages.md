# A refill dropped the sound pages of a damaged block

**Found by** an independent test of the fixes for lost data. One bit was flipped in a block in every copy, and that loss of 60 ms was accepted. After the disks were replaced in turn,
19 of 23 complete answers had become permanent gaps. The sequence test found the worse form (seed 229): damage to the last sealed block cost the whole log.

**Cause.** The unit of copying was the block, and the unit of reading is the page. A new copy got only those pages of a damaged block that lead to earlier blocks. A store that opened
with a damaged last block dropped it with its root page, the only way into the log. And a keeper that could not get a gone owner's sealed block asked for nothing before it.

**Fix.** A source counts as having nothing of a gap only once it has been asked for every page there that the head names, directly or through other pages. They are kept loose, and served by hash.
A store keeps the pages of a damaged last block in the same way. If the damage is in the history tree, the store works that page out again from the block before and the header's hash.
A keeper goes on below a sealed block that nobody has.

**Tests.** `a_refill_copies_every_sound_page_of_a_block_that_is_damaged_everywhere`, which replaces a test that was expected to fail, and `the_log_of_a_retired_owner_outlasts_damage_to_its_last_block_in_every_copy`.

**Cost.** One more round trip for each source that lacks a block. The pages of a hole are read once after each start.

**A regression of this fix.** Pages are asked for only in the second round of the sources, since asking at once slowed the repair under message loss. The round went by turns, in a list whose order
changes as keepers speak up. So it could skip a source each time, and the keeper stayed at 503. A sweep of 150 sequences with damage found that (`46047 damage:1 retire:1 compact:1 wipe-keepers:1`, now a test).
The round now goes on until each source has been asked.
