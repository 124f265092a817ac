# An address was verified as never gone, on a liar's stale prefix

**Found by** the simulator: seed 20000000441.

**How it showed.** `why-not --gone` of an address verified that it had always had a route. Its longest prefix had gone for a moment, and the shorter one stood only in the liar's index. The liar was named.

**Cause.** The other prefixes were checked, but the result went to the question and not to the root.

**Fix.** The root takes on any doubt about them.

**Test.** `an_address_is_not_verified_as_covered_by_a_prefix_that_a_liar_kept`, whose seed failed before. **Cost.** None.
