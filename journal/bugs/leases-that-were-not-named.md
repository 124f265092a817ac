# Leases that were not named, and a cure that was not listed

**Found by** independent tests of [the first fix](a-guess-about-clocks-was-called-tested.md), and by the judge of random rules. All these answers were complete and unmarked.

| case | cause | fix |
|---|---|---|
| `restarted_standby_is_never_named` | After a reset, the store believed the standby's old renewal anew. Its pace, and the search for the tick at which it ran out, began at that record, which is after the tick. | A belief's history goes on past a reset, since its sender never took it back. |
| `lost_quorum_names_one_of_three` | Each further lapse was tried alone, and one renewal of three restores no quorum. | It is also tried beside as many other renewals as do not alter the result. Trials that run out now give a `LIMIT` line. |
| `why_omits_the_successors_arrival` | Every steady renewal of another holder was dropped as routine. | Only if that key had a renewal that was still good when the period began. The lapsed lease says how long one lasts. |
| `why_not_omits_a_removed_member` | Lapses were sought by table, which does not come to a key that lacks something else too. And the drop gave way to the key's absence, since the one cure that had been found took another rank. It needed that only because it turned the clock back. | Each refused key is searched too. A drop gives way only to a cure that changes no other value. If every cure turns a clock back, the test looks again without such edits. |
| `cutoff_set_to_now_has_no_cure` (a regression) | Any keyless number near the Unix time was a clock. | A cure may take back its last change, if the value before was not the time when it was given. |
| `rr` 10173000104 (a regression) | A holder and the clock both stalled. The holder's beat came first, passed for a tick, and the clock was then overdue. | A number whose key names the thing makes nothing overdue with its first rise since the renewal. |

**What cannot be known.** A cutoff that is set to the present twice has the records of a clock. It still gets no cure, but the answer now has a `LIMIT` line whenever every cure that was found is left out, unless it is about a deadline that has passed.

**A wrong guess.** The stalled clock was first mended for any tick that came late. That held for the shrunk story and not for the seed, and it took a true lapse from the example `a_tick_that_ends_a_fresh_renewal_stays_a_cause`.
Where neither number's key names the thing, nothing tells which is the clock, so both stay causes.

**The judges,** which the first fix had loosened:

| | now | still looser than in 0.6.0 |
|---|---|---|
| `overdue.rs` | A listed cure no longer shows that a renewal was due. The judge's own model must show that, if need be with the cure's other edits made. A tick a millisecond earlier no longer counts. A renewal, or a cause of what did happen, is never taken for a later tick. | A renewal is due if it alters what allows a named choice (seed 10173000014), or only once another obstacle is lifted (10173000036, 10573000296). Those answers are right. The tick at the deadline stands for the latest, as the manual says. |
| `remedies.rs` | A tested cause with no cure needs the `LIMIT` line, and the judge's model must agree that no cure keeps the time. | That case itself, since 0.6.0 listed such cures. The judge faults seeds 10975100038 and 10988200072, whose only cure does turn a clock back, probably since its model also counts a choice that is forced. |

**Left.** Where the tuple never stood and lacks something else too, the answer names the latest tick and not the deadline's. A condition behind a missing tuple does not say which records it has tested.

**Tests.** The last six in `crates/query/tests/counterfactuals/clocks.rs`, and `a_slow_beat_does_not_make_a_clock_overdue`.

**Cost.** `why` of a failover makes one more lookup for each other holder that it would have left out. `why-not` makes one more for each refused key of a table that may have a deadline. The pace of a belief takes one more search of the index where the key had no value.
