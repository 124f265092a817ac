# Full spares kept an owner from one with room

**How it showed.** A change to when witnesses fetch seals shifted the random numbers of `an_owner_gets_past_witnesses_that_stay_full_though_much_of_the_fleet_is`, and it ran out of time.

**Cause.** With one place left, spares that had declined came back from their backoff and took it in turn, ahead of a later one with room. With 18 of 30 disks full, the owner
took 8.8 s to be sealed again on seven of eight seeds, and 13.8 s on the other.

**Fix.** A spare that has had no room yields to a later one that answers and has not declined. All eight seeds take 5.8 s.

**Test.** `spares_that_stay_full_do_not_keep_taking_the_turn_of_one_with_room`. The first test is unchanged.
