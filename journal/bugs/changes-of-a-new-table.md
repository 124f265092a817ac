# `changes` missed a new table

**Found by** an independent stress test of the gateway.

**How it showed.** With a `roster.json` one version old, `changes` said "no change" of a window in which a new input table was written. Through a gateway it called the honest reply one to another question.

**Cause.** Other questions learn the roster when a name is unknown. `_` names no table, so it was expanded by the old rules.

**Fix.** A question about all inputs gets a seal first, which brings the roster up to date.

**Test.** `all_inputs_are_those_of_the_newest_roster`.

**Cost.** One round trip.
