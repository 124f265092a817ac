# A retired or moved founder sealed alone for good

**How it showed.** A lone founder was retired, or moved to another address. It came back at its first address on an old or empty disk, with its first
roster. It sealed by itself and confirmed its application's writes beside a healthy fleet, which never learned of them.

**Cause.** A founder hears of later versions only from nodes that dial it, and nobody dialled an address that the roster had given up.

**Fix.** If a whole quorum of some earlier version is retired, quarantined or moved, four notaries keep offering the roster at enough of the former
addresses to reach any such quorum. Only the holder of the former key gets it. A moved founder then joins the fleet, and a retired one confirms nothing.

**Tests.** `a_retired_founder_…` and `a_moved_founder_…` in `crates/inquest/tests/deploy/founding.rs`, and the last three in `crates/roster/tests/chain.rs`.

**Cost.** Up to 16 former addresses get about three attempts to connect each second, for good. Whoever takes over such an address sees the cluster's identity.
Stopping after some time would be unsound, since an empty disk can come back at any time.

**What is left.** Past 16 addresses only the earliest versions are covered. A founder that sealed alone unheard, and is retired or gets a new key before it
meets the fleet, does not get those writes back. The span is a gap.
