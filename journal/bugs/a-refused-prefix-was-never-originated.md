# A prefix that a rule refuses was `never_originated`

**Found by** an independent test of answers under users' rules. With `len(Prefix) <= 24` in the standard rules, `why-not` said that nobody had originated a /28 that a neighbour was offering.

**Cause.** The only cure was to originate it at the asked node. The search for the same input elsewhere was skipped, since a condition shut every way from there. Where it did run, it dropped an input that would not help, and left the outcome.

**Fix.** A condition that turns the asked thing down makes the search look elsewhere. If another node has had the input and no cure can use it, the outcome is `filtered`, and the first cause is the absence where the condition fails.

**Test.** `a_prefix_that_a_rule_refuses_is_filtered`, seen to fail before the fix. It also asks about a prefix that nobody has.

**Cost.** In such a question, one lookup at each node, or in the notes.
