# Writes came back up to 16 s after `recover`

**Found by** the test of sequences: `1036 restore-one:1 racks:1 restore-beside-late-disk:1`.

**How it showed.** 15 s after the recovery, every node was ready, and `get` still lacked a write that a running witness had.

**Cause.** A keeper shows the owner its stray heads ever more seldom. The owner passes them over until the roster doubts their time, and by then the pause had grown to 16 s.

**Fix.** An era starts the pauses anew. That costs one message for each stray head.

In `3220 racks:4 restore-most:2 racks:2` a former witness showed nothing at all. The era had cut the log within one incarnation, so by its last seal the copy looked current,
and it fetches a seal only every ten minutes. It now shows any quiet tail that is in doubt.

**Test.** `a_late_keepers_writes_return_within_seconds_of_the_recovery`, which failed before.
