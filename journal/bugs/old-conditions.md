# A step cited a condition that had gone and come back

**How it showed.** By reading. A liar logged an obstacle and its removal, but not the derived tuple that went and came back. A later step cited the
old record, so the answer showed an older cause.

**Cause.** Only conditions in tables with `prefer` were replayed back to their record.

**Fix.** Every derived condition is. The replay goes back ten minutes at most, as before, but `checked_from` now says when it stopped short.

Other limits in the same code ended a search in silence: 1,024 records to the next flush, 64 flushes, 64 blocks and 1,024 records to an
acknowledgement. Each is gone, or ends in a gap. The shorter match that a burst of an address shows is replayed too.

**Tests.** `a_condition_that_…` (two) and `a_burst_of_an_address_…` in `lies/unproven.rs`.

**Cost.** One more replay for each older derived condition. It is part of the figure in [attestations](attestations-passed-lies.md).
