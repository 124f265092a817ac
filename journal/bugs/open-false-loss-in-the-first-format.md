# A false loss after a rebuild in the first roster format

Since 0.4.0, no node records in that format: see [the move to format 3](../decisions/moving-to-roster-format-3.md).

**How it shows.** An independent tester of the fixes upgraded a cluster of 0.2.0, made no roster change, and let every node record. All were killed, and one came back with an empty disk and a new key.
It waited for `accept-loss`, although it had lost no confirmed write. Afterwards it was listed under `LOST`, and `history` over that time stayed partial. That was so in 4 of 4 runs, and in none of 4 where the node died amid normal sealing.
With one `roster hold` after the upgrade, the node came back by itself with complete answers.

**Cause.** `may_cut_doubted` in `former_keys.rs` takes every unsealed tail in the first format for one that 0.2.0 may have confirmed. This release signs in that format too until the roster changes, and the tail was its idle block.

**Fix to try.** Have no doubt if the sealed log already shows this release. The message should also say that the node *may have* confirmed writes. Neither was tried. The upgrade steps now ask for one roster change before any rotation.

**Why the fix that caused it stays.** [The older bug](rotation-during-an-upgrade.md) was worse: a confirmed write vanished from complete answers. This one costs a wait and a needless gap.

**Test.** `known_issue_an_unconfirmed_tail_of_this_release_in_the_first_format_is_no_loss` in `proto/tests/copies/liars.rs` shows the wait. It has the same input as `in_the_first_format_only_an_operator_gives_it_up`,
since recovery cannot yet tell the releases apart. A fix must give that test a log of 0.2.0.
