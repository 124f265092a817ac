# An outage made a partial copy count as whole

**How it showed.** An independent tester of the operator's tools replaced the disks of a retired node's three keepers in turn, each after `/ready` gave 200.
During each refill, the peers were paused for 50 s. `/ready` gave 200 at 57 of 408 MB, `status` had no `COPIES` line, and a sealed write was lost.

**Cause.** The repair gave up a gap after two failures for each source, and a timeout counted like "I lack it". Reading for more of the kind found:

- The wait for a log also ended after a minute without an offer, with a partial copy or none.
- Silent keepers are soon replaced by spares. These truly lack the blocks, and were then the only ones asked.
- A keeper gave the same empty reply if it lacked a block and if it did not take the reader for a keeper, as after an outage.
- `COPIES` came only from recording owners.

**Fix.** A gap is given up only if every active node that may have the block has denied it (`witness/sources.rs`). Where only blocks that are past their time are missing,
nodes that the seal shows gone need not answer. A keeper that may not show a block stays silent. The wait for a log ends only with a whole copy, or when a seal or roster makes
others its keepers. After 30 s without an offer, a node looks for a gone owner's log itself, so it also finds out if nobody has it. If blocks that were given up turn up, the node is
not ready until it has them. `status` asks the keepers of each log whose owner does not record. It and `retire` take a copy for whole on the same terms as `/ready`.

**Tests.** `crates/proto/tests/copies/refills.rs`, `a_new_keeper_does_not_wait_for_the_expired_blocks_of_a_dead_owner` and `status_counts_the_copies_of_a_log_whose_owner_is_gone`.
`a_stranger_can_neither_read_a_log_nor_hand_one_over` now expects no reply where it expected an empty one.

**Cost.** A node stays unready for as long as it lacks a log: while its disk is full, or an owner withholds its log. After a restart, a keeper of a log with a lost part
is unready until every node that may have that part has answered or is retired. `status` makes up to six more calls for each gone node, and lists a log with no copy left for the retention period.

**Later.** [Spares, read errors and logs that have moved far](ready-without-three-kinds-of-copy.md).
