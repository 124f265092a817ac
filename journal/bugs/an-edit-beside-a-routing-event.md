# An unrelated edit was named as the cause of a route

**How it showed.** `a_withdrawal_a_prefix_list_and_a_cut_link_are_first_causes` failed once in CI. `why r3 2001:db8:ff::1` named r1's new IPv4 `network` lines, and not the announcement.
On real routers, with an unused prefix-list edited all the time, 5 of 300 announcements and withdrawals had that edit for their cause, marked as a guess.

**Cause.** FRR tells a peer of a best path up to 40 ms before it tells the tap. A trigger that is seen afterwards counts as a second further away, and so does a match of a `changed` atom.
So an edit that the tap read in the milliseconds before the send was nearer than the best path.

**Options.** To prefer any routing event that is seen within a second would hide a real filter behind a withdrawal just after it. A shorter limit would fail under load.

**Fix.** If only time speaks for the nearest candidate, the verifier looks at the next one that the same node saw afterwards. That wins if its own trigger had come by then.

**Tests.** `observed::edits` in `crates/check/tests/lies`. Two failed before, and the third holds the filter's case.

In a second run on real routers, the old verifier named the edit in 3 of 300 answers, and the new one in none.

**Cost.** One more search in such a case.
