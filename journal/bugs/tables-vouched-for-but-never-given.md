# A feed vouched for tables that it had never given

**Found by** independent tests of the clients.

**How it showed.** A complete `get` called a table empty, or gave a part of it, in three ways: one `observe` came before the table's first `replace`; the feed's first `replace` had a bad row; or new rules added the table (`client_new_table_is_vouched_empty`).

**Cause.** `Feed` counted any batch as the start of a table. It noted how the feed began only once the first batch had gone through. And it knew the tables only from its connection's greeting, while the node took a lease to cover all of the latest rules.

**Fix.** Only a `replace` that the node has taken starts a table, and how the feed began is noted at the call. The node adds to each lease, as not yet given, the tables that the rules gained after its run began on that connection (`Runs::leave_out_new_tables`). That holds for any client, and leaves no moment in which a client has yet to hear of the rules. `Feed` lists the tables again for each new run.

**Tests.** `test_neither_a_change_nor_a_refused_table_stands_for_a_whole_table`, `test_a_table_of_new_rules_is_a_gap_until_it_is_given`.

**Cost.** One more connection for each run. A program that began with `replace`, and only ever calls `observe` for another table, now has a gap there, as the manual always said.
