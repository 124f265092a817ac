# `why` missed a longer prefix that took an address from its next hop

**How it showed.** An independent tester of the clients found it. r-0 reached 10.4.9.9 through r-1's /16, and r-2 announced a /24. `get 'route(10.4.9.9, r-1)'` went
from held to none, but `why`, `history`, `why-late` and `effects` of the same words said that nothing had changed, with exit 0.

**Cause.** A change counted only if its own tuple matched the given values. The /24 has another next hop.

**Fix.** A prefix that comes or goes also counts if the next longest match has the values. When a prefix goes and so gives the address back, `why-not` explains that
removal, and not the old origin of the shorter one.

**Tests.** `a_longer_prefix_that_takes_the_address_from_a_hop_or_gives_it_back_is_a_change`.

**Cost.** One more search for the longest match, for each change with other values. Not measured.
