# The loss of one of three or four racks stopped the sealing

**Found by** a run of 96 nodes over three sites, seed 5803302, and by an independent test of deployments, as `four_even_racks_stop_with_one`.

**Cause.** Under a third of the usual committee may be down, which is less than one of three racks. And seats were dealt by a rule that rounds in favour of the first rack, so 13 nodes in four racks gave that one three of seven.

**Fix.** From roster format 6 on, no rack has more seats than may be down, wherever the racks' sizes allow that. Three racks get more seats. Two quorums still share `f + s + 1` notaries, so the quorum grows by only half as many.

| nodes | seats | quorum | two racks have | liars that they can do without |
|---|---|---|---|---|
| 12 | 9 | 6 | 6 | 0 |
| 15 | 15 | 9 | 10 | 1, which is all |
| 96 | 42 | 24 | 28 | 4, which is all |
| 2,400 | 519 | 326 | 346 | 20 of 120 |

All 120 would take 1,119 seats. If 5% of all nodes lie at random, twenty is enough four times in five. A seal counts as vouched with more than `f + s` signers, as it did, so seals of the smaller committee still count.

**Tests.** `a_quorum_outlives_any_one_of_three_or_more_even_racks`, and `seal/tests/sites.rs`, which also has twins on both sides of a cut.

**Cost.** With three racks there are up to three times as many notaries, and 31% more at 2,400 nodes, which has not been run. `roster upgrade` moves seats in such a fleet.
