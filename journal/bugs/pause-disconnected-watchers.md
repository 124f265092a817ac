# A paused node disconnected its watchers

**How it showed.** It was reported as a suspicion, and the developer who fixed it showed it in a unit test. Two watchers read large states, a third waits, and the node is paused for a minute.
On waking it told both that they had read too slowly. That breaks the promise that a pause costs only time.

**Cause.** The time to read a copy ran on while the node did not.

**Fix.** A running node reviews its watchers once a second. Any time beyond 2 s between reviews is added to their deadlines. Only a review drops a copy, so a watcher that connects during the pause cannot get ahead of that.

**Test.** `a_pause_of_the_node_is_not_held_against_its_watchers` in `node/src/subscription/tests.rs`. The other tests there now let time pass with a review each second.

**Cost.** A new watcher waits up to a second longer for the room of a stalled one.
