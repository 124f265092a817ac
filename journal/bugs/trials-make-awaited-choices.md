# Bystanders under an `every` that waits for a choice

**Found by** an independent test of everyday use.

**How it showed.** A drain waited for an eviction, which a full disk elsewhere forbade. `why-not drained(r-1)` named every file of the healthy node, even one of size 0.

**Cause.** No trial made the choice, so undoing the full disk cured nothing. The trials went on to other values, and a huge file does empty the `every`.

**Fix.** A trial makes each choice of the cheapest cure once the rules allow it, as the planner did already. Both use `Runner::trial_with_choices`.
A choice whose value the rules leave open is not made.

**Test.** `what_forbids_an_awaited_choice_is_named_and_no_value_that_would_empty_an_every`.

**Cost.** One more run of a trial for each choice that it allows.
