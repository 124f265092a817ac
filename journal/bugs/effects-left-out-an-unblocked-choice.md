# `effects` left out the choice that a change had unblocked

**Found by** an independent test with a paused queue. `why` named the drop of `paused()` as the cause of the next task, and `effects` of that drop said "0 changes".

**Cause.** Effects are found by what records cite, and a choice cites no removal. The trials for dependents treat choices as inputs, and so skipped them.

**Fix.** A change that ends a value which an `allow` rule negates or counts has the later choices that the rule would have refused beside that value. For 5 s, so has any key that the input moved or kept from appearing, since a choice may need only one of several. A trial then confirms each.

**Tests.** `the_end_of_a_block_has_the_choices_that_it_allowed`, and the judge of random rules demands such choices. Both fail on the old code.

**Cost.** One evaluation for each such choice, and one trial.
