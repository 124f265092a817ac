# An unreadable block at an old rollback made every answer partial

**How it showed.** An independent tester of an [earlier fix](only-the-node-admitted-a-rollback.md) restored the notaries, and later destroyed all copies of one old block. `get` about now then had a gap with `retry`.

**Cause.** The asker looks in each log for time that it skips over a lost seal. If that lookup failed, it was a gap for any window.

**Fix.** Such a span lies within the block that covers the lost horizon. After a failure, the asker checks whether the window begins in a later block.

**Test.** `an_unreadable_block_at_a_lost_seal_is_no_gap_of_a_later_time`.

**Cost.** One more log query, only after such a failure.
