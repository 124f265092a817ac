# A liar picked older rules

**How it showed.** A node named an older roster version for one block, or kept one while it took batches under a newer. Its steps were verified.

**Cause.** Each block was judged by the rules that it names, and nothing judged the name.

**Fix.** Two grounds for evidence, which a correct node of any release never meets. `downgraded`: a block under an older version than the one before
it, with no loss in between. `bad-batch`: a batch under a newer version than its block. Witnesses test both. A replay tests them if a later version
has other rules, on all of the node's links, so keys that read no belief are covered too.

A later roster with a longer hold time could also verify a send that had been dated too early. That limit now comes from the receiver's block.

**Tests.** The two `a_node_cannot_…` tests and `a_longer_hold_time_…` in `lies/unproven.rs`, and `a_log_that_goes_back_to_an_older_roster_is_proven_false`.
The simulator judges every record of every correct node by the same two conditions, across restarts, restores and upgrades.

**Cost.** After a change of rules, a question about the time before it reads the last batch on each link of each node that it replays.
