# A session that was logged twice

**How it showed.** After a cut of 8 s between correct nodes, every `why` over that time was partial for good: "it has messages
from r-0 out of order".

**Cause.** The receiver logged the first span of a session, and the cut swallowed its acknowledgement. It reset the link after one hold
time, but the sender gives up only after two. Told that the receiver held nothing, the sender repeated the session from its start, and the
receiver took that as a new one.

**Fix.** A receiver remembers the last session that it reset, and refuses it. At a start it looks that up in the index, since a snapshot
keeps no reset. A sender repeats a session from its start only within a hold time of opening it, and otherwise opens a new one. Either end
alone covers the common case, so a mixed fleet is covered too. Such logs are lawful, and those already written are the verifier's to read.

**Tests.** `a_session_that_was_reset_*` in `proto/src/recorder/tests/links.rs`.

**Cost.** If a peer first answers 6 to 12 s after a session was opened, the table is logged again for a new session.
