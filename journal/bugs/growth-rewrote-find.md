# A past `find` lost a node once the fleet had grown

A node was quarantined and the fleet doubled. `find` about an earlier instant then left the node out, and was still complete.

**Cause.** The logs vote on which roster was in force. A log that began later voted for the version of its first block.

**Fix.** A log with no record by that time, in its first block, has no vote.

**Test.** `nodes_that_joined_later_do_not_outvote_the_roster_of_the_time`.

**Cost.** One more lookup in each log, in pages that were read anyway.
