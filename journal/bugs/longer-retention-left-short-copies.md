# A longer retention left short copies

**How it showed.** An independent reading of the code suspected it, and a test in memory showed it. A disk was replaced under a short retention, which was then raised. The new copy stayed short, and counted as whole.

**Cause.** A store's floor moved only once the log was older than the retention.

**Fix.** A longer retention resets every floor. What nobody has any more is not owed if it was past the old retention at the raise, which the roster dates.

**Tests.** `a_copy_that_was_made_under_a_short_retention_gets_the_rest_once_that_is_raised`.

**Cost.** Each node gives 503 for a few seconds after a raise, while it asks for the expired blocks.
