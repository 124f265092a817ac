# An independent review of the tests that 0.4.0 changed

Read: the diff of every existing test and judge from 64719e0 to 4b606013, each change to the judge of random rules
since cbafa982, and the two restaged scripts. Later commits were not reviewed.

## Strictness that was put back

| Test | How it had become weaker | Now |
|---|---|---|
| Every trial in `sim/losses` | Its operator ran `recover` whenever a node halted, so a halt without a rollback passed. | A recovery fails the trial, unless a quorum was restored since the last one, or that one missed a disk. |
| `none_forks_it_while_one_node_knows_better` | The same, even if one notary was restored. | With any notary on its own disk, sealing must resume unaided in the old 30 s. |
| `replace_the_past` | "Askers are told" within 2 s passed on any halt or late disk, which askers ignore. | It takes a proven conflict at the notaries, or a gap. |
| The simulator's seeds | All moved to roster format 3. An upgraded fleet stays in format 2 until `roster upgrade`. | Seeds from 4,400,000,000 run in format 2. |
| Two tests in `recorder/tests/absences.rs` | They lost format 2. | They run in both. |
| The judge's `had_arrived` | An excuse for reused positions applied to every run. | It applies only after a recovery. |
| The fixed seeds of `why-not` | One `should_panic` covered them all, so no new wrong answer could fail. | Only two known seeds may be wrong. |

New, with real processes: `recover --stopped`, and `recover --backup --restarted`.
The second failed without `--stopped`: if no lost seal is left, the gap runs on to the recovery, since clocks may have been behind.
That is sound, but the manual had promised no gap after `--restarted`. The test gives all three times.

## Still weaker than in 0.3.0

1. Writes under a replaced or retired key return only with `--trust-tail`, where 0.3.0 took them unaided:
   `writes_survive_a_new_key_before_the_late_witness_returns`, `rebuilt.rs`, and the mixes and remnants that retire the owner after the restore.
   Random rollbacks trust every correct node's tail, so no sweep tries the default.
2. `a_backup_that_is_older_than_retention_costs_no_write_that_a_late_witness_has` allowed no gap. It now allows one after the last sealed head.
   Every write is still demanded.
3. Founders that sealed alone now halt a healthy fleet until `recover`. Their test had demanded a lag of under 5 s throughout.
4. `replace_the_past` demands a present without gaps after 45 s, up from 12 s.
5. The simulator's operator also recovers when over half of the nodes wait for lost data, although `status` prints no `RECOVER` line then.
   `no_run_of_mishaps_stops_the_sealing_for_good` recovers from any halt, without showing that there was a rollback.
   In random rollbacks the operator knows who lies, and quarantines those nodes if a correct one waits for its log.
6. `tools/history` excuses a permanent gap at a liar whose correct witnesses were all restored. In such a run it also accepts
   `doubted` for any saved file, without its digest, whichever node is in doubt.
7. In format 2, witnesses no longer stand in for missing notaries. Three tests of that are gone, and the answer is partial instead.
   The tests of `Kept` heads sign their own pair of seals, and the thief's flood of such heads is no longer tried.
8. The judge of random rules has four excuses that go beyond the limits of its model. `why` about an instant need not say what
   began a spell of a key that came and went. It may name a repair whose key ended as it began. `why-late` need not show the hold
   of a fallback, or of a value that comes back. `why-not` that names a path's loop need name no cure.
   It also gained four demands.
9. No test runs the simulator's random seeds in format 2. One for 24 seeds from 4,400,000,000 was left out, because it had not ended after three minutes.
   At 68877dde, seed 4,400,000,007 did not end in 22 s, and one sample of its stack was in the planner of `why-not`. With 0.3.0 it takes 3 s.

## As strict, or fairly replaced

- Each other added `recover` follows a restored or wiped quorum, or a founder that sealed alone, and the assertions about data stayed.
  That holds for the restaged `lost_backup_with_notaries` and `old-notaries` too, which gained only that step.
- No assertion that a write survives became one that it is a gap. One new scene has a gap while a sound copy exists: a node that is gone, with confirmed
  writes on two branches. It demands every write once the node runs.
- The three tests that 0.3.0 had weakened are strict again: the stagger, the lone witness, and the bound of 18.1 s.
- Six `known_issue_` tests now assert their limit. All belong to the group that no design can fix.
- Tests of lapsing rows, hearsay, settling time, the pace of admissions, recording in format 1 and peers of 0.2.0 went with that code.
  `excluded.rs`, `rollbacks.rs`, `a_row_binds_its_node_however_old_it_is…` and `a_full_list_still_covers_every_loss` test what they protected.
- Tests that demanded backdated resets now demand the exact time of the return. Tests of causes demand more than before.
- The clock tests are ignored by default, and `.ci/run` runs them. The page's tests lost nothing.
