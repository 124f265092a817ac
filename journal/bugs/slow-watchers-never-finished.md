# A slow watcher could never finish a large state

**How it showed.** Found by reading, and then in a unit test. With a state of 500,000 tuples, two copies fill the room. While a third watcher waited, every reader of under 10,000 tuples a second
lost its connection. So watchers that stall and connect again kept a slow, steady one from ever getting its state. Three slow ones did that to each other.

**Cause.** All overdue copies were dropped, although one copy always leaves room for another.

**Fix.** The oldest copy of which a line was read in the last 10 s is spared. Slow readers then finish one after the other, and a new watcher waits no longer than before.

**Test.** `the_oldest_copy_that_is_being_read_is_finished_however_slowly` in `node/src/subscription/tests.rs`.

**Cost.** None in memory, since the limit on copies is the same. A second slow reader can still lose its connection until the first has finished.
