# Slewing through a pause

**How it showed.** Simulator seed 91000718: all nodes were paused for 8 s, and all clocks stepped 2 s ahead meanwhile. Seals were then dated over a second ahead.

**Cause.** A waking notary slewed for the whole pause at once, although the step may have come at its end. After ten minutes that is a minute of lead.

**Fix.** At most 2 s of a pause count.

**Test.** `a_step_at_the_end_of_a_long_pause_moves_the_clock_little`.

**Cost.** A right step during a pause is followed a little later.
