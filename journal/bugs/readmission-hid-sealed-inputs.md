# A readmission hid sealed inputs

**How it showed.** A node was quarantined, the notaries were restored from an earlier backup, and the node was readmitted before its row had returned. A complete `why-not` about the
quarantine then lacked a confirmed input for good, although the node had sealed it again.

**Cause.** `readmit` noted the shortened row as the end of the log, and answers read no further.

**Fix.** An end is void if an earlier version has noted a later one, as the quarantine has. The log then counts as far as it is sealed, and is a gap while that is short of the earlier note.

**Test.** `a_readmission_while_its_row_has_gone_back_hides_no_sealed_input`.

**What is left.** An end that is void, or that a restore may have cut, is [a gap](readmission-without-an-end.md).
