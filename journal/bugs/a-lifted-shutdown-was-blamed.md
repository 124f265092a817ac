# `why-not` blamed a shutdown that had been lifted

**Found by** an independent test with public incidents.

**How it showed.** Both ends shut a session, and one took that back. That end's edit was the only cause, and tested (`field_lifted_shutdown_is_blamed`).

**Cause.** The change that ended the session was taken for what keeps it away.

**Fix.** [Switches are named while they stand, and a lifted trigger passes no cause.](../decisions/what-stood-on-observed-tables.md) The tap also gives the shutdowns of a configuration that it finds when it starts.

**Tests.** The first three of `crates/check/tests/lies/observed/obstacles.rs`, and `the_shutdowns_of_a_configuration_that_was_found_replace_the_nodes`.

**Cost.** A lookup for each step of a `why-not`'s trails. A question about a session that is down also reads its far end, and has a gap if that feed is dead. The spool has a new kind of record.
