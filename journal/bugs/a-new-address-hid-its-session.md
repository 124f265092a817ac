# A new address hid its session

**How it showed.** An independent test of the feeds, on real daemons found it. A session that began within 250 ms of its local address was never seen, with no gap.

**Cause.** Its packets seemed to pass through, and unknown connections were taken up only at the start.

**Fix.** Such packets are looked at again with the next list of addresses. Every connection that the kernel lists is followed or blind.

**Tests.** `a_session_on_an_address_that_the_machine_has_just_got_is_seen_whole` in `crates/tap/src/tests/sessions.rs`.
