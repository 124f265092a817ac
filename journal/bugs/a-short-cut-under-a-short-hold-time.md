# A short cut under a short hold time

**Who found it.** An independent test of links.

**How it showed.** After `roster hold 3`, a cut of 2.1 s reset links.

**Cause.** A node probed a silent path after 2 s, and took an answer within 0.4 s to mean that TCP would repeat in time. That fits a hold time of 6 s. With 3 s, the last repeat in time comes at 1.9 s.

**Fix.** Probing begins after a third of the hold time, and 2 s at most.

**Test.** The one in `crates/net/src/cuts.rs` tries each hold time up to 6 s, and cuts in steps of 0.1 s. It failed before.

**Cost.** None at the default.
