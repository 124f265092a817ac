# Discarded attributes were believed

**How it showed.** An independent test of the feeds found it. `heard` had a false path or community, or lacked a selected route.

**Cause.** The tap applied a repeated attribute, and AS4_PATH between peers with long AS numbers.

**Fix.** It passes over them, as RFC 7606 and RFC 6793 have a receiver do.

**Tests.** `attributes_that_a_receiver_discards_are_passed_over` in `crates/tap/src/tests/sessions.rs`.
