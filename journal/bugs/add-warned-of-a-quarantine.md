# `roster add` warned of a quarantine

**How it showed.** An independent tester of the fixes saw every `roster add` say that no seal shows where the new node's log ended. Answers had no such gap.

**Cause.** The warning is for a readmission that cannot note the end of a log. It took a node that the last version did not list for one that it excluded.

**Fix.** The command warns only of nodes that the last version lists.

**Test.** `a_new_node_is_not_said_to_have_been_quarantined` in `crates/inquest/tests/deploy/roster.rs`.

**Cost.** None.
