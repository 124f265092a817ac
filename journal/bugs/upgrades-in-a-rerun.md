# A new rule for the asked table stopped the rerun

**How it showed.** It was [left open](any-upgrade-stopped-the-rerun.md) by the author of the reruns. With a rule for `leader` added during a burst, `why` blamed a bystander. `effects` lacked a tuple
that a new rule gave because of the change. Both had a `LIMIT` line.

**Cause.** A rerun had one program, and gave up if a node had other rules for a table at either end of the period.

**Fix.** A new query lists a node's changes of rules in a period (`queries/trail/upgrades.rs`). Each is a change that a run can undo, and the node then keeps its earlier program (`verdict/differences/rerun/rules.rs`).
What counts as a loop is decided from all the programs that the rerun has met, since two programs without one can make one together. The rerun starts again when it meets another.

**Tests.** `an_idle_new_rule_for_the_asked_table_changes_no_cause` in `crates/check/tests/lies/causes.rs` was expected to fail on one seed, and now runs 120 stories. In `reruns.rs`,
`effects_have_what_a_new_rule_makes_of_the_change` replaces the test that only looked for the line. `an_upgrade_that_the_new_value_needs_is_shown` and `two_programs_that_make_a_loop_together_are_rerun` are new.

**Cost.** Once the rules have ever changed, a rerun reads the headers of the period's blocks at each node.

**Limit.** Upgrades count among the 128 changes of a rerun. So new routing rules during a burst can still end the rerun of a large region, with a `LIMIT` line.
