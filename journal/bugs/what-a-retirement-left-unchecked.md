# What a retirement left unchecked

**Found by** reading. Both are in `why-not` about a time when the node was still a member.

- A peer whose message had not arrived was checked only if it was active under the latest roster. So retiring a liar took it out of a past answer. It is now checked if its log reaches that time. This has no test of its own.
- Release 0.4.0 kept an accepted loss only in the log, and a node that it retired can never add that to the seal. In a fleet of over 16, notes stood in for that log, and the answer looked through the loss.
  Each node that has left since is now asked for a logged loss. If its log is not served, that is no gap, or each retirement would change past answers.

**Tests.** `a_why_not_in_a_large_fleet_has_a_gap_for_the_logged_loss_of_a_retired_node`, written with the fix.

`no_later_seal_member_key_or_rule_changes_a_complete_answer_of_any_verb` asks nine kinds of question about a race, on 6 and 18 nodes. It asks again after later seals, a quarantine, a readmission, a new key, a retirement and five changes of rules and timing.
In 300 seeds no complete answer changed, also before these fixes. Trials outside `why-not` were suspected of taking in later rules. They take each node's from its log.

**Cost.** One lookup for each node that has left since the window.
