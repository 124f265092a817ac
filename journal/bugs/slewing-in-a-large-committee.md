# A large committee slewed too slowly

**Found by** an independent check of the promises.

**How it showed.** On 300 nodes the seals slewed back at 0.957 in place of 0.9. A node that was cut off took the pace for 0.9, and dated its writes 11 s early.

**Cause.** A notary read one other clock a second, and aged the readings at full speed. Their stale median held it back.

**Fix.** While its clock is off its wall clock, it reads every other within 8 s.

**Test.** `a_large_committee_slews_as_fast_as_a_small_one`. Before, 300 nodes lost 3.6 s in 100.

**Cost.** An eighth of the committee in greetings a second, from each notary whose clock is off.
