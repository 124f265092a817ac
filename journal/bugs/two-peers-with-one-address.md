# Of two peers with one address, one vanished

**How it showed.** An independent test of the feeds, on real daemons found it. With fe80::1 on two links, the first session was ignored for good, with no gap.

**Cause.** The second took its place, although the kernel still listed it.

**Fix.** The address is then blind, and the session that stays is found again.

**Tests.** `two_sessions_with_one_address_are_blind_and_the_one_that_stays_is_found_again` in `crates/tap/src/tests/sessions.rs`.
