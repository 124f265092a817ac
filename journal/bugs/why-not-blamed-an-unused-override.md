# `why-not` blamed an override that nobody used

**Found by** an independent test of answers under users' rules. A commit waited for its test and approvals. With a rule `live :- pin`, the answer was "never originated: had no pin".
So was one about a certificate's lifetime, beside a standing root.

**Cause.** One new input was the shortest cure, and three places took the shortest: the search, the trials and the planner. The last then dropped the true causes as detours.

**Fix.** A new origin is the last resort in each.

- The search drops a way that needs only a never-given input, if the rules for that tuple have read the asked thing and another way has a cure.
- The trials drop it if an input that was given is a cure with another value.
- The planner closes its table to new keys and looks again. It falls back on that cure only if it finds no other. If the asked key has some value, it also looks for a cure with no new key at all.

**Tests.** The examples `why_not_looks_past_an_unused_override` and `why_not_names_the_limits_on_a_standing_origin`. Both were seen to say "never originated" before the fix.
The judge passed them, and now refuses that outcome if a standing input is a cure with another value, or a cure passes through a choice that is due.
A first version of that check also refused cures that need an input of a table which the node never had. "Never originated" is true of those.

**Cost.** Up to 400 more attempts for each closed table, within the planner's old share of work.
