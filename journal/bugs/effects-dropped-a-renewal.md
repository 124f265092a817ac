# `effects` dropped a renewal in the middle of a chain

**Found by** the simulator: seed 9410010016. Its liar had no part in it.

**How it showed.** A new session repeated an offer. `effects` showed the receive and the route's renewal, and not the renewal of what was derived from that route.

**Cause.** No chain of triggers led from the root to it, so it went to a trial. Trials compare values, and so never find a renewal.

**Fix.** A renewal that a vertex sets off is followed with no trial, as it is where the root sets it off. What cites the renewal is still tried.

**The judge was wrong in a like case**, seed 12000002861 with `--lie random`. It demanded a send that cited an unverified renewal behind a named liar, although the value had stood before. It now leaves out what cites only such a renewal.

**Test.** `effects_go_on_through_the_renewals_that_a_repeated_send_sets_off`, which was a known issue. **Cost.** One vertex for each such renewal.
