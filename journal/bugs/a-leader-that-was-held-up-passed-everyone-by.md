# A leader that was held up passed every node by

**Found by** a run on 2,400 real nodes at `2d818d05`, with seed 7502121, 45 s after all machines had restarted and while their CPUs were full.

**How it showed.** Seal 114 had no new events and passed 2,397 running nodes by, and seal 115 still 1,802. Seal 113 had taken three rounds, and 114 came from a new and correct leader in its second round.
The horizon had been 8 to 10 s behind. That is just within its bound, so the leader had none of the [time for a stall](../decisions/seals-after-a-stall.md), and waited at most about 0.5 s for reports.

**Cause.** That wait goes by the clock, and a notary looks at its timers after each message. A leader that is held up for the length of the wait reads one message, finds the time over, and proposes with the reports still in its queue.
The leader's own log does not show that it was held up. But some notaries took over 2 s to check seal 113, and the test fleet gives the same picture: after a stall of 5 s on 200 nodes, a pause of 450 ms at the new leader passed up to all 200 by.

**Fix.** A leader that is late for its own timer makes up that time, if the seal would otherwise pass a node by. It gets at most one `gather_ms` a round, which is 250 ms at 2,400 nodes. No rule that notaries check and none of their deadlines changes.

**Test.** `a_leader_that_was_held_up_reads_its_reports_before_it_proposes` in `seal/tests/stalls.rs`. The fix has not run on real machines.

**Cost.** Such a seal is up to 250 ms later, and its leader is that much nearer to being replaced.

## What is left

- **A leader that cannot read all reports in that time still passes the rest by.** That is likely on 2,400 nodes with full CPUs. `known_issue_busy_notaries_pass_nobody_by_after_a_short_stall` shows it.
  To wait longer, it needs more time from the other notaries while the horizon is within its bound, and a lying leader would get that too. No way to do so was tried.
- **A few fresh heads carry the horizon further than none would.** The horizon is the oldest head that is not overdue, so it goes up to those few, and not just to 3.5 s before the seal. That would explain why seal 114's horizon was only 2 s behind, and why seal 115 did not bring all nodes back.
  Notaries check that rule, so a change needs a roster format.
