# BIRD added NO_ADVERTISE through a constant

**Found by** an independent test of the feeds.

**How it showed.** BIRD had a best path, `get` was empty, and both `get` and `why-not` exited 0.

**Cause.** The tap looked for two spellings of `add`. That was the fix for a needless gap where a filter only tests for the community.

**Fix.** Constants are followed, and every use counts but for a test and a removal.

**Test.** `only_what_can_keep_a_path_from_the_tap_counts`, which failed before.

**Wrong steps.** Independent tests of the fix found that a block comment before the constant gave a needless gap, and then that the `/*` of a quoted glob was taken for a comment. Comments and quoted texts are now skipped together.
