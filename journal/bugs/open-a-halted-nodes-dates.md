# Open: a halted node's drops bear the time of the halt

**Who found it.** The work on [logged absences](../decisions/a-log-says-when-its-node-was-away.md).

**How it shows.** A reset is [too large](reset-too-large.md), and the node halts. The drops that free it are dated at the halt, however much later they are given. No earlier answer changes, since that time was not sealed.

**Cause.** The drops must be logged before the reset. Checkers convict a step that is dated after a peer's hold time has run out while its beliefs stand, unless the log has an absence. Only two absences count.

**Why it is open.** An absence before each write would give true dates to the first two at most, and a restart or an earlier pause needs one of those. After that the node could not date the reset at all but in the past, as now.
To count more takes a new rule in every checker, and lets a liar keep a dead peer's routes while it goes on logging. We reasoned this through, and built neither.

Under roster format 2 a paused node dates back too, because witnesses of that format would convict an absence. `inquest roster upgrade` ends that.

**Test.** `known_issue_the_drops_that_free_a_halted_node_bear_their_own_time`.
