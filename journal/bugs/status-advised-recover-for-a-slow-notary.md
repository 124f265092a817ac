# `status` advised `recover` for a notary that was only slow

**Found by** an independent run on 2,400 nodes. Three times, `status` said that no notary had the table of the very seal that it was showing.

**Cause.** A notary counts a table as missing after 3 s. `status` overlooked that only if other notaries had got *past* that seal, which they cannot while sealing is slow.

**Fix.** It is enough that more notaries than may lie have *reached* that seal, and have not halted. A notary also waits as much longer as a large seal may take.

**Test.** `status_does_not_say_to_recover_for_a_notary_that_is_only_behind`, with the others at the awaited height. **Cost.** A true `RECOVER` can come up to 13 s later in a large fleet.
