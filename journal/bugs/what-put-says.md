# `put` said more than it knew

**How it showed.** On a full disk it said that the node had logged a write that it never logged. It said "unreachable" of a write that
was applied. And with one of three tuples refused, it did not say that the other two were saved.

**Cause.** One message served for a failure before and after the journal's sync, and one for a connection that failed before and after the request.

**Fix.** A write that is cut short before it is logged, or whose answer is lost, "may or may not be saved". `put` greets the node first, so
"unreachable" means that nothing was sent. It names every refused tuple.

**Tests.** `a_write_that_is_cut_short_is_called_logged_only_if_it_was`, `put_says_what_became_of_each_tuple`.

**Cost.** One more round trip for `put` and `drop`.
