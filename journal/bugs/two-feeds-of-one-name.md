# A feed vouched for the rows of another

**Found by** an independent test of the feeds.

**How it showed.** A second copy of a service ran for 2 s and replaced a table. The first kept its lease, and a complete `get` lacked its rows from then on.

**Cause.** The node did refuse the first feed's next batch. The client connected again, saw a sequence that was not its own, and went on with its old `since`.

**Fix.** A sequence of another feed is a loss of every table. A feed moves the sequence before its first write, so that this holds if it dies within a `replace`. One that has nothing to write gives no lease while another is the last writer, so an overlapping restart costs the new process nothing.

**Test.** `test_a_feed_vouches_for_no_table_that_another_has_written_beside_it`.

**What an independent test of the fix found.** A feed that had stood still began a new run on its old connection, which the node takes whoever wrote last; it now reads the sequence first. The other feed's rows were listed when it connected, and not when it took over. A first call with no change took nothing over. The two tests after that one show these.
