# A node on a hung disk was ready

**How it showed.** An independent test of the core found it. `/ready` gave 200 and `inquest_recording` 1, while nothing was logged.

**Cause.** Both went by the last status, which the thread that waits for the disk publishes.

**Fix.** A status that is 10 s old is not believed.

**Tests.** `a_node_is_not_ready_under_new_rules_before_its_owner_has_said_anything_nor_once_that_is_silent`.
