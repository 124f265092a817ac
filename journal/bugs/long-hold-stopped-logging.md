# A long hold time stopped a healthy node's log

**How it showed.** An independent tester of the core set `roster hold 40`, killed a node, and restarted its neighbour 30 s later. The neighbour logged nothing for 14 s.

**Cause.** A node that is back waits for renewals before it logs past an expiry, for up to half the hold time. A dead peer sends none.

**Fix.** It waits 3 s at most, as under the default hold time.

**Test.** `a_long_hold_time_makes_a_restarted_node_wait_no_longer_for_a_dead_peer`, in memory. Without the fix the node took no write for 11.5 s.

**Cost.** If both ends are away for longer than a raised hold time, and return over 3 s apart, their link is now reset.

**A bug in the fix.** An independent tester of the fixes found that each stall of the waiting node still took up to a twelfth of the hold time off the 3 s. From a hold time of 36 s, a slow first seal used it all,
and healthy links were reset. A stall now takes a sixth of the wait at most: `a_long_hold_time_leaves_a_slowly_starting_node_its_wait_for_a_live_peer`.

**What lost.** To keep the long wait for an expiry that fell in the node's own absence. A dead neighbour would still stop it for up to five minutes.
