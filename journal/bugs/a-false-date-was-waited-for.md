# A false date was a gap at a correct sender

**Found by** the simulator (seed 12000004978 with `--lie random`), and by the test of every verb beside every lie in a large fleet.

**How it showed.** An answer said that a correct node had not sealed its log far enough, and to ask again.

**Cause.** A liar had dated one receive in the window an hour ahead. The replay of that window asked the sender what it had sent by then.

**Fix.** A replay tests the date of each belief that is later than the replay's own end. That names the liar as `misdated`, and its sender is not asked.

**Test.** `every_verb_keeps_its_promises_beside_every_lie_in_a_large_fleet`, which failed before. **Cost.** None at a correct node, whose dates never go back.
