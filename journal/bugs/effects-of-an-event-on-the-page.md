# The page cut an event's effects short

**Found by** an independent test of the clients.

**How it showed.** With an event's id, "What did it cause?" showed 3 of 8 lost routes.

**Cause.** The window ended at the event, so that it would be its key's last change.

**Fix.** It ends just before the key's next change, or at the time that was typed.

**Test.** "an event's id works with other questions", in `web/test/causes.test.js`.
