# A guess about clocks was called tested

**Found by** independent tests of on-call work and of public incidents, and by a review of the design. [The decision](../decisions/a-guess-about-clocks-only-adds-causes.md) has the rule behind the fixes.

| case | cause | fix |
|---|---|---|
| `oncall_rising_setting_is_taken_for_clock` | An input that had risen twice was dropped from the causes, even after a jump. | The tick stays. A jump has no overdue renewal. |
| `oncall_second_lapse_blames_clock` | A renewal was overdue only after longer than any of its last eight pauses, of which one was the first outage. | Under a steady clock, a lease that runs out is overdue. Otherwise the median pause counts. |
| `oncall_silent_standby_is_never_named` | Lapses were sought only on trails. | `find_unnoticed` searches the answer's tables for what has run out, and tries a renewal of each. |
| `oncall_failover_blames_later_reset` | With the ticks undone, a later reset would have decided. | Beside a lapse, nothing after the result is a cause. |
| `field_stalled_replica_blames_producer` | A number whose key names the thing was never a clock. | It is one for a renewal that had kept pace with it. |
| `field_expired_token_blames_latest_tick`, `oncall_expired_certificate_cure_is_clock_zero` | An input that was given once was no renewal, and the cure could edit any input. | It is one if it holds its thing's end. The tick at the deadline replaces the latest. No listed cure turns a clock back. |
| `oncall_dead_holder_cure_is_endless_lease` | `why-not` named a lapse only in place of a tick, and the reset hid the tick. Only the first cure's numbers were lowered, and only two fixed guesses. | Each lapse that still stands is nominated. Every cure has the least numbers that will do. |
| `design_missed_deadline_names_bystander` | What had last changed a blocker was called tested, with no trial. | The record that began the block is nominated, and tried with all inputs as they were at the deadline. |
| `oncall_late_is_exact_behind_a_dead_holder` | A renewal behind a gap was passed over in silence. | The total then reads "at least". |

**Two mistakes in the first fix.** A tester of it found that the tick which had allowed a blocking choice took the place of the deadline's, since it ended the trail of the tuple's last match. Only that trail's direct cause counts now.
And the judge's own tests found a `due` time that "ran out" although a blocker had kept its tuple away until then. Nothing runs out at a deadline that was missed.

**Two more, from another tester.** `why-not` of a standby named the old leader's lapse first, which had only helped. It had passed by a cure that lowered it. A lapse now passes only by a higher number.
And a clock that was just given afresh could still be turned back. A keyless number that is the Unix time is now never lowered.

**Tests.** `clocks.rs` and `deadlines.rs` in `crates/query/tests/counterfactuals`.

**Changed tests.** Those in `deadlines.rs` demanded that the tick be left out. They now demand that it comes last, is the one at the deadline, and is tested. The judge of random questions takes that tick for the standing one only
if the tuple went with it, or its time is said to have run out then. It lets an answer do without a listed cure if a tested cause has risen twice, and its own model finds no cure among the tested causes that leaves that number as high.
Such an answer may still lack a cure that edits something else, such as a new renewal beside a missing link (seed 10573000006).
It also counts a renewal as due if it alters what allows a named choice, or if a listed cure has it.

**Cost.** One more cause in the answer about a lease. Under rules that may have a deadline, `why` and `why-not` make one more lookup for each such table and node on their trails. That lookup, `RanOut`, is new.
Older answers about such rules may lack its pages. One wrong answer of 0.4.0 that was refuted now passes as not searched, with its bystander marked.

**A lapse beside a ban.** A test of these fixes banned a holder whose lease had run out. After 12 renewals or more, `why-not` omitted the holder and had no cure, where 0.6.0 named it.
The planner drew the lapse's edits mostly from the key's earlier values, none of which can renew it. It now draws only those that do. `a_lapse_beside_a_ban_is_named_however_often_it_was_renewed` shows it.
