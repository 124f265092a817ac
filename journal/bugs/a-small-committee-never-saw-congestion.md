# A small committee never saw congestion

**Who found it.** A check of the promises, in run 771203. On overloaded cores, the horizon stood for 46 s after a partition had healed.

**How it showed.** In the seal's simulator, with every message 350 to 550 ms late, a small fleet made 8 seals a minute. A fleet of 100 kept its leader, and made over 12.

**Cause.** A notary gives a leader more time by the eighth slowest round trip, the median of 15. It keeps one trip for each peer, and a committee of seven has six peers. So it never gave any.

**Fix.** The median is of 15 trips, or of all peers if they are fewer. Liars are still under half of those.

**Test.** `a_small_committee_keeps_its_leader_while_every_message_is_late` in `crates/seal/tests/sealing.rs`. It failed before. The first run was on real processes and cannot be replayed, so we have not shown that this was its only cause.

**Cost.** While most peers answer late, a small fleet waits up to 8 s longer for a failed leader, as a large one does.
