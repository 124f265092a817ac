# An old seal made a partial copy count as whole

**How it showed.** An independent tester of the refill fix started a node's three witnesses on old backups, 6 s before the rest. Every `/ready` gave 200 while they
held a third of its log. The node's disk was then replaced, and a sealed, confirmed write was lost. `status` showed nothing, before or after.

**Cause.** A witness judged its copies by the first seal that came, here one from a restored notary, and never looked again. Reading for more of the kind found:

- A seal with no row for an owner made that log nobody's concern.
- If a quorum of notaries is restored, even a new seal shows too little of a log.
- A witness that was long cut off stayed ready while it caught up.
- An owner counted a witness's old copy as whole until that witness was overdue.

**Fix.** The owner machine tells the witness which incarnation got sealed. Until a seal has it, the node's own log is lacking and no verdict is kept. No notary can have such a
seal from before the start. After every tick, a whole copy that is known to lack more than two new blocks is lacking again: at once if only a seal spoke for it, and after
30 s if it had been level with its owner. An owner counts a copy only if it reaches the sealed head.

**Tests.** In `crates/proto/tests/copies/refills.rs`: `an_old_seal_does_not_make_a_copy_whole`, `a_copy_that_is_whole_by_the_seal_is_lacking_once_its_owner_shows_more`,
`a_witness_that_was_long_cut_off_is_not_ready_until_it_has_caught_up` and `copies_that_trail_under_load_leave_their_nodes_ready`.

**Cost.** One more seal is fetched for each incarnation, and `/ready` comes a second or two later. A node that does not record, such as a retired one, asks for a seal every 15 s.

**What failed.** The load test first lost a tenth of all messages at ten blocks a second. A copy lacked blocks that were 30 s old, and its node was unready. The test was changed to drop two
offers in five. That was wrong: [the repair was at fault](old-gaps-starved.md), and both workloads are now tested.
