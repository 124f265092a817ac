# A false date let an altered send pass as verified

**How it showed.** In simulator seed 2320000201 with `--lie random`, `why-not` verified a send whose receiver had been signed another value. Staged, the answer was complete and clean.

**Cause.** There were two tests for "older than the lookback". A record is standing by its position, and a send was spared the check against its receiver by its date.
One record dated in the future ends the search for the lookback's start early. The sends after it were then neither standing nor checked.

**Fix.** A send that is not standing is held against its receiver, whatever its date.

**Tests.** `an_altered_send_is_not_verified_behind_a_record_from_the_future`, and the seed.

**Cost.** None for a correct log, where the two tests agree.
