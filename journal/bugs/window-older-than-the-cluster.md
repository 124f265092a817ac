# `changes` left out a retired node in a young cluster

**How it showed.** On five nodes, `originate` was put at `r-4`, which was then retired. `changes 'originate(_)'` said `NONE`, complete. It was a known issue from a check of the
release's last build; the other cases below were found by the developer who fixed it, by reading.

**Cause.** The logs [vote on each change of members](members-of-the-wrong-time.md), and a change that nobody opposed was carried. The default window began before any log did, so
nobody voted, and the latest roster was taken for that of the window's start. Nobody had left since.

| case | fix |
|---|---|
| The window begins before the cluster, or most nodes exclude a node whose writes the notaries still confirm. | A node that is out is read if its log reaches into the window. The start is voted on only for a node that was readmitted with no note of its log's end. |
| The window ends before the cluster began, and a node that was added later was a gap in it. | A log that begins later, under an earlier roster, opposes the change. |
| All nodes that a change keeps had yet to start, so `find` lacked the nodes that it later retired. | The logs of those that it takes out oppose it too. |
| A node is added while most nodes are cut off from the notaries. `find` and `changes` lacked its confirmed writes. | It counts once more logs have its roster than can be liars'. A quorum of notaries always has that many correct nodes. |

Those two kinds of opposition decide only where the running nodes that a change keeps have no majority. As full votes, new nodes that start from an old roster file could bring back a retired node as a permanent gap.

**Tests.** The last five in `check/tests/lies/departures.rs`, and `a_window_that_is_older_than_the_cluster_…` on real processes.

**Cost.** A node that is added and not started is a gap a few milliseconds sooner. Most such questions save one lookup in every log.

**What stays.** What a new node logs before any notary has its roster is in no answer about the fleet at that time. To count it would let a liar that joins later change the past.
