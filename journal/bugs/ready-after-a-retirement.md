# A new node was not ready for a minute

**How it showed.** A node that was added after a `retire` or a `quarantine` gave 503 on `/ready` for 60 s.

**Cause.** It was among the first three in the gone node's line, and waited for an offer of that log. But a gone node's log stays with its sealed holders, so none came.
The same mistake had a worse side: a holder that was no longer among those three, and lost its disk, was ready at once without that log.

**Fix.** For an owner that is gone, a node waits if it is among the first three that run in the order which the keepers go by.

**Tests.** `a_latecomer_does_not_wait_for_the_log_of_a_gone_owner_that_has_its_keepers` and `an_emptied_keeper_of_a_gone_owner_waits_for_that_log_wherever_it_is_in_line` in `crates/proto/tests/copies/spares.rs`.

**Cost.** None known.
