# A restarted tap invented a session

**How it showed.** An independent test of the feeds, on real daemons found it. `session(PEER, up)` stood while the daemon waited in OpenSent for a frozen peer.

**Cause.** Each established TCP connection was taken for a session.

**Fix.** The kernel also says whether the peer has sent anything.

**Tests.** `a_connection_on_which_the_peer_has_said_nothing_is_no_session` in `crates/tap/src/tests/sessions.rs`.
