# A lost seal dates the restore

**Found by** the simulator, in which 8 of 446 runs doubted a sound log, and by sequences that forget one name, of which 16 of 90 lost a write with no gap.

**Cause.** To tell which restarts of a node that is not named may be the restore, the plan guessed when the restored nodes were back, and took the restarts within two seconds of that.
The guess erred both ways. It took in a survivor's restart just before the restore. And while the named nodes still waited, it was "now", and missed a forgotten node that had gone on.

**Fix.** Every restart in an outage is suspect, unless it is proven to have come before the restore (`seal/src/recovery/{suspects,forgotten}.rs`).
The proof is a seal that has the node's row after that restart, and that too many named notaries have not signed from their present disks. Heights decide that, so clocks and margins do not matter.
A notary reports the table that it took before its first vote, and a node its first sealed row. Both travel in fields that release 0.4.0 has.
A node that has recorded in its present run is no longer taken for one that is starting, just because it is frozen or cut off.

| also found | cause | fix |
|---|---|---|
| The fleet is put on one backup twice, and a node of the first restore is forgotten. | It ran through the second. | A restart of the whole fleet from just where a restored disk ends stays suspect. |
| A restore to before the last era, with clocks behind, lost a write with no gap (701940). | The shortened logs joined its outage to the era's own, which counts as settled. | That outage stays if a named notary has restarted in it since the era. |
| Forgotten notaries waited for their logs for good, and `status` kept asking for `recover` (700973, 701454). | Only named nodes gave up a row that nobody has. | So do those, once they are enough for `RECOVER`. |

**Wrong guesses.** Comparing a restart's end with the lost seal's time failed, since a restart ends at its second block, up to a second after it was sealed.
Counting the signers in one certificate is not enough, since four wiped disks then pass for a restore.

**Tests.** `a_restart_before_the_restore_brings_a_survivor_no_doubt` has five of the six seeds, and `sequences/tests.rs` the sequences. All but one sequence failed before. `doubts_sweep` plays 1,000 seeds in a few minutes of one core.

**Cost.** If the whole fleet was stopped for the backup, survivors get a gap unless `--backup` is later. If the restored notaries restart before `recover`, or run 0.4.0, the proof may be gone,
and a survivor's restart since the backup is then in doubt.

## What no plan can tell

In each row, both histories leave the same disks, and the operator types the same command.

| one history | the other | the plan |
|---|---|---|
| A node was down during the restore. | It was put on a later backup, and forgotten. | Doubts it. `--stopped` clears it. |
| A node restarted, and the notaries were restored within one seal of their backup (seed 20000002742). | It was restored with them and forgotten, and they restarted. | Doubts it. |
| A power cut, a backup, and a restore through which a node ran. | The power cut was a restore too, with no `recover`, and that node was forgotten. | Trusts it. The other choice would give every survivor a gap since the last cold start. |
