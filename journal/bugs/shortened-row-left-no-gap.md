# A shortened row left no gap

**How it showed.** The notaries were restored from before a node's last writes and its retirement or quarantine. Until its row was back, `why-not` said `never_originated`
for a prefix that it had had, and `changes` left out its writes. Both were complete.

**Cause.** The row looked like that of a node which had died at the time of the backup, and such a log is read as far as it goes.

**Fix.** `retire` and `quarantine` [note in the roster](readmission-changed-the-past.md) how far the log was sealed. A shorter row is a gap, if the missing part reaches into the window or the lookback.

**Test.** `an_excluded_node_whose_row_has_gone_back_is_a_gap`.

**What is left.** The note is from just before the change, so a backup from the two seconds in between leaves no gap until the row [is back](quarantined-row-never-returned.md). Nor does a version that notes nothing.
