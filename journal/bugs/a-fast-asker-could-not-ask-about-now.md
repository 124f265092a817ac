# An asker with a fast clock could not ask about now

**Found by** an independent test of the core, on 0.6.0.

**How it showed.** With the asker's clock 20 s fast, `get` waited 12 s and exited 5, each time.

**Cause.** Now was the later of the cluster's present and the asker's clock. That clock was the only guard against a stale seal with a lying node, so it could not just be dropped.

**Fix.** If the present is over 2 s before the asker's clock, it asks the notaries what date they would give a record. Only if most say an earlier one does the latest of those take the clock's place.
Their dates go on when sealing stops, so that is still refused.

**Test.** `only_most_of_the_notaries_make_the_present_earlier`, and `an_asker_with_a_fast_clock_sees_its_own_write`.

**Cost.** One round of calls for such an asker. **Still open:** a client of a gateway keeps its own clock, since one gateway must not be able to pass off the past as now.
