# New rules were no cause of a wait or a choice

**Found by** an independent test that moved a threshold. `why-late` called the whole wait `queued`, at an idle node, and did not name the new rules. The judge of random rules then learned changes of rules, and found that a choice never led to the rules that had allowed it, or had forbidden the one before.

**Causes.** Any trigger that is no tuple was taken for a new session, whose sends only repeat what stood. And the search behind a choice ran the choice's own rules on all earlier states.

**Fix.** The trail of `why-late` ends at the upgrade, and the time since the conditions were ready is `held`. The search behind a choice goes by the rules of each state, and an upgrade is one of its changes.

**Tests.** `what_only_new_rules_give_was_held_up_until_they_came`, and `resets_new_rules_addresses_and_large_groups_alter_no_cause_wait_or_effect`. Both fail on the old code.

**Cost.** Once the rules have changed, that search reads the header of each block that it spans.
