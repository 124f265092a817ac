# A judge for observed tables, and what it found

**Design.** It draws a tree of copies with gates, limits, bans and changing sources, and plays it in a model that records each change's trigger and what made it due. A closed gate either freezes a copy or removes it; the rules are the same for both.
Replaying derived cases as observations was considered and dropped: derived tuples never freeze, and the known bugs needed that.

**Found by** that judge, in its first 600 systems:

- After a change of source, a copy's trail led to its former source, if that made the same change a little later. Ends of a way that another has replaced are no longer candidates.
- `why-not` of a value that the origin had overwritten said "never originated", since the origin lacks a `source`. A node that a rule's `not` makes an origin now counts as one.
- A frozen copy was a root cause of whatever rested on it. It is still marked as unexplained, but is no cause while its rule is blocked.
- `why` over a window omitted a change of source without which a tuple would not have gone, or not have come back.

**Test.** `observed::answers_about_observed_tables_are_true_in_any_system`.

**What it accepts.** `why` may name a change of source by which the value came, although the former source had it too. `why-not` need not name all that holds up a ban which it shows, nor a change with which the tuple has since stood.
`--gone`, skewed clocks, dead feeds and `changed` atoms are not drawn.

**Left.** `why` does not name a lost backup that the key never held. The rules state no preference, so a system that would have taken the backup and one that would not leave the same logs.
