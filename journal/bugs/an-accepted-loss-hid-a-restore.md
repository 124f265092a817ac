# An accepted loss hid a restore

**Found by** an independent test of the repairs to `accept-loss`.

**How it showed.** After a restore or a new founding, an operator ran `accept-loss`, restarted the fleet, and then ran `recover`. `get` exited 0 without a confirmed write.

**Cause.** `accept-loss` signs an era, and `recover` takes the outages before an era as settled. It made an exception only for a named node's last restart.

**Fix.** An era that doubts one log at most settles no outage or founding in which a named node has a break without a doubt.

**Test.** `an_era_that_overlooked_the_restore_hides_no_forgotten_node`. The new founding was tried only on real processes.
