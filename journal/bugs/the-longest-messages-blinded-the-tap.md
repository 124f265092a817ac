# The longest messages blinded the tap

**How it showed.** An independent test of the feeds, on real daemons found it. Between two FRRs with 20,000 prefixes, the tap was blind after every refresh.

**Cause.** Lengths from 0xff00 were refused, to find a marker after a loss.

**Fix.** That holds only while it looks for one.

**Tests.** `the_longest_message_is_read` in `crates/tap/src/tests/sessions.rs`.
