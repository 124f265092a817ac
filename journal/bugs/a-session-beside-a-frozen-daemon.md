# A session beside a frozen daemon

**Found by** an independent test of the fixes to the feeds.

**How it showed.** A tap that started beside a frozen daemon logged `session(PEER, up)` while the peer was in OpenSent.

**Cause.** The kernel accepts the connection and the peer's OPEN. Any received byte counted as a session.

**Fix.** The daemon must have read and written on the socket, and one end must have sent a second segment.

**Test.** `both_ends_of_a_connection_are_listed_until_it_closes`, which asserted the old reading.
