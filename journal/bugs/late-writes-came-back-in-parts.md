# Late writes came back in parts, slowly, and wrongly past a size

**Found by** an independent test of the limits.

**How it showed.**

- `limit_late_keeper_revives_dropped_inputs`: past 262,144 keys, 100 confirmed drops were undone for good.
- `limit_late_writes_return_in_minutes`: 3,200 writes a second came back, and meanwhile `status`, `/ready` and `get` said that all was well.
- `limit_repeats_keep_late_writes_away`: after 9.6 million repeated inputs, no write ever came back. One of 575,000 late writes had stopped with the same message, "the read is over a limit".

**Causes.** A branch was restored in parts, the latest first, and only the marks in the log told a later part that a key was settled. A drop that the state already showed left no mark.
The parts also put choices after what barred them, and were judged before the fork was known. Each 20 ms took 64 writes.
The node read its own log under the limit that guards against a liar's, and all writes that changed nothing in one lookup. That limit is the only source of the message on this path.

**Fix.** The whole branch is read first, and each key is judged once: see [the decision](../decisions/late-writes-in-one-pass.md). The node's own log is read without that limit, in steps.
A key that cannot be judged just now no longer holds up the others. If the reason is an accepted loss, it is a `CONFLICT`.
`status`, `/ready` and a gap say so until the last write is confirmed, also across a restart.

Three more mistakes were found by reading:

- A branch with a hole counted as dealt with, so a second keeper that had the hole's blocks was not read until a restart.
- A repeated write took the position of the one that it repeated. If that was before the fork, as in a snapshot, the write was left out.
- A table of just over 262,144 keys was logged whole with each repeat. Now only the excess is.

An independent test of this fix found that each later start read the branch again, and was at 503 for 10 to 30 s after its first 200. The node now remembers the branches that it has finished, and says nothing unless one gives it another write.

**Tests.** `sim::losses::late_writes` compares with a model, with 1, 7 and all writes in memory, and with restarts. Every other simulated node now holds only 2.

**Cost.** A branch of over 262,144 keys takes temporary disk space, about twice the size of its last writes. A long restoration leaves a gap that runs 4 to 20 s past its end.
`status` makes one more call to each node that is no notary. Answers are not partial while a branch is still read and judged, which takes 3 s for a million keys:
the node cannot yet tell it from one that it has restored before, and a gap cannot be taken back.
