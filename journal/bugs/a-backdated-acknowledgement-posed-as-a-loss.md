# A backdated acknowledgement passed as a loss that was long over

**How it showed.** In review. A liar dropped an offer, and acknowledged it under another incarnation and with a date some seconds back. Its `get` was then clean, with no route and nobody named.

**Cause.** A lost acknowledgement is excused after a hold time or a restart, and both were counted from the date that the liar gave it. A sender accepts any early date.

**Fix.** Both count from the date of the last record that it acknowledges, in the sender's log, if that is later. A correct node's acknowledgement is never earlier, so nothing changes for it.

**Test.** `a_backdated_acknowledgement_is_still_held_against_its_node` in `crates/check/tests/lies/losses.rs`.

**Cost.** One more record is read, only where an acknowledgement was lost.
