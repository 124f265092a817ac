# ADD-PATH beside EVPN gave invented prefixes

**How it showed.** An independent test of the feeds, on real daemons found it. Complete answers lacked the real prefix and had 0.0.0.0/0.

**Cause.** The parser gave up on a capability with a family that it did not know.

**Fix.** The tap reads capabilities itself.

**Tests.** `add_path_is_read_beside_an_unknown_family_and_in_long_parameters` in `crates/tap/src/tests/sessions.rs`.
