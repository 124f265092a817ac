# `changes` said that nothing had changed after new rules

**Found by** an independent test of the on-call's questions.

**How it showed.** New rules took a route away, and `why` named them as its cause. `changes` over that time was complete and listed nothing (`oncall_changes_omits_new_rules`).

**Cause.** A node counts the keys in its index, and a change of rules has no key.

**Fix.** The list of a window's members now also compares the roster version that each was under at both ends. With no tuple, `changes` gives each version with other rules in `new_rules`, and has a note on it.
That is proven from the logs and their notes, so it needs nothing new of a node. A gateway's client writes the note itself, from the numbers.

**Test.** `changes::a_change_of_the_rules_is_listed_with_the_inputs`.

**Cost.** None until the rules have changed once. From then on, two lookups of the fleet's versions, which the notes mostly answer. A log that cannot be read for that is a gap.
