# Any change of rules stopped the rerun

**How it showed.** Stories of an election, with a rule for an unrelated table added during the burst. In 60 stories, 10 answers blamed a bystander or left out a cause or an effect. They had a `LIMIT` line.

**Cause.** A rerun gave up if a node was under another program at either end of the period.

**Fix.** It gives up only if the rules or preferences differ for a table that it works out (`Program::derives_alike`), or, in `effects`, if the programs differ on what reads a changed tuple.

**Tests.** `new_rules_for_other_tables_change_no_cause` and one that is now `effects_have_what_a_new_rule_makes_of_the_change`.

A change to the rules that the key rests on was [fixed later](upgrades-in-a-rerun.md), and the second test was replaced then.
