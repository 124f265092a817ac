# A cut AS path had no mark

**How it showed.** A reading of the manual's limits found it. A path of over 127 numbers was shown like a whole one.

**Cause.** Only the tap's own log counted it.

**Fix.** The change has the note `cut short`. `get` shows no notes, so it still gives the cut value alone.

**Tests.** `a_malformed_message_is_counted_and_skipped_and_a_long_path_keeps_its_ends` in `crates/tap/src/tests.rs`.
