# A segment that the machine dropped was heard

**How it showed.** A reading of the manual's limits found it. A segment that the firewall or TCP MD5 refused was logged as `heard`, and a refused reset ended the session.

**Cause.** Capture comes before both.

**Fix.** A segment counts once the machine acknowledges it, and keeps the time of its arrival. One that waits too long is set aside, and its direction is blind meanwhile. A forged segment that is at once followed by a true one with its number still misleads: only the key could tell them apart.

**Tests.** `a_segment_is_heard_only_once_the_machine_acknowledges_it`, `a_reset_that_leaves_the_socket_standing_ends_no_session` in `crates/tap/src/tests/vouching.rs`.

**Cost.** Records wait for a delayed acknowledgement, up to 200 ms.
