# A node looped on rules that did not fit, and looked ready

**How it showed.** An independent tester of the operator's tools gave rules that were too large for one node. It started again at once and froze for 17 s on the same
upgrade, over and over. `/ready` gave 200, and `status` had no `WAITING` line.

**Cause.** A start records under the log's own rules, and takes up the new ones in its first tick. Its last status before the freeze said that it was recording.

**Fix.** `/ready` gives 503 until the log has taken up the latest rules. After two failures under one roster version, the node rests for ten minutes or until the
next version, and says why. It does not rest for good, since a try can succeed once its links have been reset.

**Test.** `a_node_rests_while_the_rules_do_not_fit_and_never_looks_healthy`.

**The first try.** It stayed a known issue that `/ready` gave 200 for up to 20 s. The owner said whether its rules were old, and says nothing while it tries new ones.
`/ready` now compares the log's roster version with the chain that the node has saved. Test: `a_node_is_not_ready_under_new_rules_before_its_owner_has_said_anything`.

**Cost.** Every node gives 503 for the moment that a change of rules takes.
