# A node that was away hid the withdrawal behind it

**How it showed.** An independent tester of the answers stopped a node of a chain for 28 s, and withdrew the only origin meanwhile. `why-not` behind that node named only the reset of its link,
in a complete answer. With 12 s it named the withdrawal too. And `why-not --gone`, about the time in which the route still stood, had no cause at all, and said that the node "waited for the end of a tick".

**Cause.** After a long outage a node dates its resets back to when they were due, and sends what follows once it is back. In between, its offer stands although the rules no longer give it.
The search looks at what a standing offer rests on, and found nothing. It also looked only one hop up, so two nodes that were away in a row hid the withdrawal as well.
The absence of a removal was never a root cause.

**Fix.** For such a send, the search follows what its rule lacks or is forbidden by (`Absence::find_grounds`), and it follows standing sends all the way up (`follow_stale`). A removal that is owed is a root cause, as an owed send is.
The note on either says so if the node was paused or down.

**Tests.** The four in `crates/check/tests/lies/reasons/outages.rs`.

**Cost.** A `why-not` that ends at a reset or a message in flight reads the logs upstream of that message, and is partial if one of them cannot be read.

**See also** [a condition that now fails](stale-send-failed-a-condition.md), and [a filter at the node that is away](filter-hid-a-withdrawal.md).
