# A slow table was taken for empty

**How it showed.** An independent test of the feeds, on real daemons found it. Beside a GoBGP with 300,000 routes, a restart of the tap logged the loss of all.

**Cause.** Without an End-of-RIB, one second of quiet counted as the end.

**Fix.** The manual's set-up now has GoBGP send that marker. Without it nothing on the wire can tell, and the tap waits 30 s for the first part and 5 s after the last.

**Tests.** `best_paths_are_blind_while_a_table_is_slow_to_begin_or_a_family_is_not_offered` in `crates/tap/src/tests/sessions.rs`.

**Cost.** Without the marker, `route` is blind for longer after a start.
