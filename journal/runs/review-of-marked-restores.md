# Review of marked restores

A model that did not write the marks or the new planner followed the runbook, and read each test that they changed (`ce5ed9ed`).

## The runbook on real processes

Each node took puts and drops throughout, and every reply was recorded. A run did two restores. Each put back or emptied half to all of the disks, stopped some survivors,
and started the nodes in random order with pauses of up to 4 s, sometimes with one disk late. Then each key had to show its last confirmed write, or else have a listed gap and no surviving keeper.

| fleet | runs | result |
|---|---|---|
| This release | 2 | Held |
| Upgraded from 0.5.0 one node at a time, with backups from before and after | 3 | Held |
| Step 3 forgotten, so the nodes have the first roster | 2 | Held |
| Half upgraded | 2 | One held. In the other all five disks were restored or empty, three under 0.5.0, and the last writes of 19 keys were lost in silence. A notary of 0.5.0 votes from any disk, so the runbook now says to upgrade those nodes first. |

A survivor that started only after `recover` kept a doubt, as the plan's `SILENT` line warns.

## Changed tests

The 22 simulator tests that now mark their restores were also run with the marks taken out. Five pass. The other 17 fail at an assertion on the width of a gap, and none at one on writes.

| tests | change | verdict |
|---|---|---|
| Those 22, in `losses.rs`, `absent`, `doubts`, `notaries`, `rebuilt`, `remnants`, `replaced`, `restored` and `survivals` | The restore is marked. | The same assertions. The unmarked forms are left to the sequences. |
| Five with `with_backup_time` | The operator gives `--backup`. Two let a doubt begin 4.5 s before it. | As strict for what the node admits. The wider doubt is rule 3. |
| `a_recovery_for_one_replaced_disk…`, `survivors_of_a_marked_restore…` | More is asserted. | Stricter |
| `times_that_rule_out_the_only_restore…` | Wrong times hide no loss, where they were refused. | As strict on losses |
| `a_lost_end_is_accepted…`, `a_disk_that_was_away…`, `the_loss_of_a_retired_node…` | `accept-loss` is no longer refused after a cold start. | Weaker: that refusal could reveal a forgotten, unmarked restore. It was also given after every power cut. A late disk still reveals one. |
| `a_node_goes_on_once_a_keeper…` | It accepts the loss, in place of `recover --restored`. | The same assertions |
| The five tables of `plans.rs` | Marked by default, and a new table without marks | Each row that narrows has a mark or a sound owner. Each unmarked row covers its former doubts, but for the time before a given `--backup`. The row with a late note became a refusal. |
| Five in `rollbacks.rs`, two in `mishaps.rs`, `founders_catch_up` | Too many empty notaries wait for an era. | Follows the changed promise. `notaries_on_disks_of_any_age…` no longer covers unmarked disks. |
| Two in `deploy/recovery.rs`, and `deploy/remnants.rs` | Marks, and no `--restarted` | A restart after an unmarked restore is now in doubt, by rule 3. The rest is as strict. |
| `is_of_a_sound_log` | Needless doubts count only after marked restores. | Follows the changed promise. Eight seeds that failed now pass. |
| The judge of sequences | With marks: no fork, and no doubt of a sound log | Stricter |
| The operator of sequences | It runs `recover --backup` again if later marks hid an unmarked restore. | Weaker: it knows what `status` does not say. The manual's limits have that row. |
| Five `known_issue_` tests | They pass. | Checked against their assertions |

Naming a marked node that is down makes the restore count as unmarked, so every log is in doubt from its start. The runbook names no node, and then only the tails are.
