# Clocks that a liar kept apart stalled the seals for a minute

**How it showed.** The author of an [earlier fix](fast-notaries-broken.md) had left it as a known issue. In the seal simulator, eight nodes came back after an hour, with one liar and one node that had been frozen. No seal came for 61 s.

**Cause.** The two set half of the correct notaries back by the hour, and the liar gave each half a median of its own. The half that was behind took its wall clock for a step, which must stand for a minute.

**Fix.** A notary tells its step at once if, for 2 s without a seal, more notaries than may lie have read well ahead of it. Meanwhile it reads all clocks each second, so that a notary which the median has
since pulled back does not count. A step still takes a quorum, and still goes no further than most nodes vouch for.

**Test.** `nor_do_they_stall_the_seals_for_longer_than_the_horizon_may_lag` in `crates/seal/tests/clock_steps.rs`. With 120 seeds, two seals always came within 10 s.

**Cost.** If the notaries' clocks are really fast, and a liar splits them, that time is sealed after seconds and not after a minute. A liar that keeps silent has the same effect, unless more nodes than may lie vouch against it.

**What is left.** If the two set most of the notaries back, the seals go on from the old time, and leap within a minute. The notaries cannot tell that from fast clocks, which that minute gives time to correct.
`known_issue_a_liar_and_a_frozen_node_do_not_set_the_seals_back` shows it. In that test neither of the two departs from what a correct node does that has kept running, so no rule of the notaries can tell the cases apart.
