# Open: a false loss after a restore from a backup of the last seconds

**How it shows.** An independent tester of the fixes restored seven notaries from a backup that was 2 s old. Every block came back, yet six admitted a loss over their downtime. With a backup 8 s old, none did.

**Cause.** Such a backup can be later than the lost seal's horizon, so a log must reach the seal's time to count as whole. A node closes a block once a second, and one that stops with the notaries may have none that late.

**Why it stays.** The proof has one node's row, and not this one's. A node whose last confirmed block was lost with all its witnesses has the same log. Going by the horizon again would make that loss silent, as `so_are_writes_between_the_horizon_and_the_time_of_the_lost_seal` shows. Fetching each node's row from a node that kept the whole lost seal could tell them apart. That is not built.

**Test.** `known_issue_notaries_on_a_backup_of_the_last_seconds_admit_no_loss`.
