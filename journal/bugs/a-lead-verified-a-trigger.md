# A partial answer verified what the complete one lacks

**How it showed.** In simulator seeds 2100000022 and 2100000485, a partial `why` verified a receive that the complete answer does not have. The liars of those runs had no part in it.

**Cause.** Outside the digest, a vertex gets its edge to its trigger from the first trail that passes it. The trail of a lead passed a vertex that was verified as a condition of another
trail, and that edge linked the trigger to the question. The complete answer has no gap, so no lead and no such edge.

The same held for the trail behind a reset that turns out not to count: its edges stayed, and could link vertices wherever it crossed verified ones.

**Fix.** An edge that a trail adds outside the digest links nothing by itself (`Trails::passed`). The trail behind a reset links its vertices only while its send counts as a cause.

**Tests.** `a_lead_verifies_no_trigger_of_a_condition_that_it_passes`, and the two seeds. The second member has no test of its own.

**Cost.** None measured. In an answer with a liar, such a trigger is now `unverified`, like the rest of the lead's trail.

**A bug in the fix.** In seed 2300005425 a complete answer doubted a true step between two verified ones, because only a lead's trail had added it. The rule is needed only beside a gap,
so it now holds only there, and the cost above is gone. The tests are `a_complete_answer_verifies_a_trigger_that_only_a_lead_added` and the seed.
