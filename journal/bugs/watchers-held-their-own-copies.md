# Watchers that read nothing filled a node's memory

**How it showed.** Sixty watchers that read nothing took a node with 400,000 routes from 0.4 to 3.9 GB.

**Cause.** Each had its own copy of the state, and of every batch of changes.

**Fix.** One copy has the tables of all who wait, and they share it, as they share each batch. A connection takes one line's worth at a time. Sharing alone bounds nothing, since watchers can
come one by one. So no copy is made while two or more, with a million tuples, are unread. While that keeps somebody waiting, a watcher that reads under 10,000 tuples a second loses its copy.
If it had begun to read, it gets an error and its connection closes: the protocol cannot take half a state back.

That rule [starved slow readers](slow-watchers-never-finished.md), so one copy is now spared.

**Tests.** `node/src/subscription/tests.rs`.

**Cost.** A new watcher can wait 10 s behind stalled ones, and longer behind two slow ones. A watcher gets the state again if a million changes pass in other tables before it reads one of its own.
