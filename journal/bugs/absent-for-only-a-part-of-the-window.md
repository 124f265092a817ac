# An absence was verified for a window, and checked only at its end

**Found by** a review of the simulator's judges, once an excuse was taken out of one. In a fleet of over 16, `why-not` showed an upstream node as lacking what it had held for a part of the window.

**Cause.** To skip the hunt, a lookup on a path read only the window's last instant, and its replay covered one millisecond. The vertex meant the whole window, as in a small fleet.
The root of a `--gone` with the outcome `never_held` had the same short replay.

**Fix.** The window's end still says where the search goes on, so no digest changes. The same lookup now also sweeps the window, without seeking ways. That gives the note `for part of the window`,
and tells which beliefs decided the absence at any instant. Those, or the whole key if it ever matched, are replayed across the window.

A note "at the window's end" on every such vertex would have cost nothing, but would give a vertex another meaning in a larger fleet.

**Test.** `an_absence_on_a_path_through_a_large_fleet_holds_for_the_whole_window`, which was a known issue.

**Cost.** None for an instant. For a window, each node on a path is read across it, and one that held the tuple is compared with all its peers.
