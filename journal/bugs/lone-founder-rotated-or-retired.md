# A lone founder that was rotated or retired

**How it showed.** A founder on an empty or old disk heard nobody, sealed alone and confirmed a write. It got a new key, or was retired, before it met
the fleet. The write did not come back.

**Cause.** Only branches that end under the present key were restored, since a thief of a former key can sign any. A retired node compared nothing with the fleet's seal.

**Fix.** A branch that the node has set aside on its own disk counts under any key that was never quarantined: no thief put it there.
A retired node fetches a seal that has closed its log. If it once saw a later head sealed, it admits that span and prints its inputs.

**Tests.** `so_does_one_that_gets_a_new_key_…` and `one_that_is_retired_before_it_meets_the_fleet_…` in `crates/inquest/tests/deploy/founding.rs`.

**What is left.** A retired node's log is closed, so its writes cannot enter the fleet's history. Nobody else knows of them until it is started.
