# After a quarantine, `why` stayed partial for good

**How it showed.** `why` about a route that a quarantine took away exited 3, with a permanent gap at the quarantined node. So did `why-not`.

**Cause.** The fix that makes an unsealed sender a gap. A quarantined node's log ends a little before its peers take up the new roster, so it never reaches
the time of their resets. The trail already looked behind no such reset, but the check of the beliefs that it took away still wanted that time sealed.

**Fix.** No gap for a late sender at the moment at which the receiver's own log moves to a roster that excludes it. Earlier moments keep theirs, and so do
messages that the sender signed and never sealed.

**Tests.** `quarantine_retracts_a_nodes_word_and_a_rebuilt_machine_returns` and `a_liar_is_thrown_out_and_a_rebuilt_machine_starts_with_a_clean_name`, which
found it. It costs one lookup, and only where there would be a gap.
