# IPv6 best paths were denied

**How it showed.** An independent test of the feeds, on real daemons found it. With GoBGP set up by the manual, complete answers had no IPv6 route.

**Cause.** The session carried only IPv4, and both families were taken for whole.

**Fix.** `route` is blind, with advice, once another session has a route of a family that the tap's lacks. The manual's set-up has the families.

**Tests.** `best_paths_are_blind_while_a_table_is_slow_to_begin_or_a_family_is_not_offered` in `crates/tap/src/tests/sessions.rs`.
