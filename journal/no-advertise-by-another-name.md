# BIRD added NO_ADVERTISE through a constant

**Found by** an independent test of the feeds.

**How it showed.** BIRD had a best path, `get` was empty, and both `get` and `why-not` exited 0.

**Cause.** The tap looked for two spellings of `add`. That was the fix for a needless gap where a filter only tests for the community.

**Fix.** Constants are followed, and every use counts but for a test and a removal.

**Test.** `only_what_can_keep_a_path_from_the_tap_counts`, which failed before.
