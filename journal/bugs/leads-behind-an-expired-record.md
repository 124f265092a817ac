# `why` about an expired record had a gap at a correct node

**How it showed.** A route had stood since before retention, through a liar that ignored its withdrawal. `why` named the liar, and had a `retry` gap at the asked node that never filled.

**Cause.** The doubted root made the answer look for leads at the time of that record, in a block that had expired.

**Fix.** No leads are sought behind a record from before the lookback, as no causes are.

**Test.** `an_expired_record_that_rests_on_a_lie_leaves_no_gap`.

Two other failures of that run were the history checker's. It wanted an eviction named that was older than the lookback, and it counted retention from the clock while the seal stood 12 s behind.
