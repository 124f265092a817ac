# A restore that had cost sealed blocks passed for a power cut

**Found by** the test of sequences: `1 backup-one:2 restore-all:2 backup:0 restore-most:9 recover-forgetting:2`. A forgotten node lost a write with no gap.

**Cause.** A survivor's restart before the backup is trusted, [since a power cut leaves the same disks](a-lost-seal-dates-the-restore.md). That argument was wrong for this sequence:
the backups had a later seal, and lacked blocks that were sealed before it. No power cut does that.

**Fix.** A restart of the whole fleet stays suspect if a named node's backup shows such a loss across it.

**Test.** `an_outage_that_cost_sealed_blocks_does_not_pass_for_a_power_cut`, whose sequence failed before.

**What is left.** If the first restore left no such trace, the argument holds. `known_issue_a_forgotten_node_of_a_restore_before_the_backup_is_doubted` pins that,
beside its twin with a power cut, in which the node must have no gap.

**Cost.** A survivor gets a gap if a named node lost sealed blocks for another reason around a cold start, and still lacked them at the backup.
