# An accepted loss takes a choice that has outlived its causes (open)

**Found by** an independent test of the operator's tools.

**How it showed.** A job's `reduce` had finished, and the output of its `map` was evicted. An idle block was lost in every copy. After `accept-loss`, `finish` and the job's output were gone, and nothing said so.

**Cause.** After a loss the log starts with no state, and every replay convicts a node that logs a choice without its causes. So the choice waits until the rules allow it, which they never will.

**What was done.** `status` lists each choice that waits, under `CONFLICT`. That is no fix.

| way | why it was not taken |
|---|---|
| Give the old causes again, then the choice, and drop them | They are often a peer's messages, which a node cannot make up. |
| Keep the state across a hole that has no records | It mends only idle blocks. Finding a record also needs the hole's pages of the history tree. |
| Let the block of a loss carry choices without causes | This is the fix. The replay, the evidence and the kernel must all take such a record, and show it as unverified. A witness of 0.6.0 would call it a lie, so it needs a new roster format. |

**Test.** `known_issue_an_accepted_loss_takes_a_choice_that_has_outlived_its_causes`.
