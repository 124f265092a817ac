# A third node's note excused a gap

**Found by** the last review of 0.4.0. A silent neighbour is no gap if it left messages unanswered and another node gave it up. That reset was read from notes, and never checked.
And any node that heard the neighbour again brought the gap back, once that node was sealed.

**Fix.** The reset is read from its node's log. A node that only noted it is named `misnoted`. Only the node that gave the neighbour up can take that back, so more seals can only add excuses.

A liar can still log a reset for a silence that never was, which nobody can disprove. It excuses nothing by itself: the neighbour's own log must show messages that went unanswered for two hold times.

**Test.** `a_reset_that_is_only_noted_excuses_no_gap` fails on the old code.

**Cost.** One log and one round trip where a silent neighbour is excused in this way.
