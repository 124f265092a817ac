# Junk offers kept the roster from a founder

**How it showed.** Four connections sent long, invalid roster offers to a founder on an old or empty disk. It adopted the real roster only after 16 to 26 s,
and had sealed a second history by then.

**Cause.** All who prove no key share one allowance of memory and one of time. Unfinished offers held the first, and unsigned ones used up the second.

**Fix.** An offer of up to 16 KiB, about a hundred versions, needs neither allowance and has its own queue. It costs about as much as its handshake, and the
limit on connections that have proved no key bounds its memory.

**Test.** `a_short_offer_passes_while_long_ones_hold_all_the_room` in `crates/net/src/offers.rs`. The allowance of time has no test: on real processes
under the same junk, the roster now came within 1 s.

Longer offers were [fixed later](junk-kept-a-long-offer-out.md).
