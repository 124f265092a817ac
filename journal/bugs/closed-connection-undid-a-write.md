# A closed connection's backlog undid a later, confirmed write

**How it showed.** An independent tester of the clients sent 1,200 puts to a node that was waiting for a witness, timed out and closed. A new connection dropped the last prefix, as the manual advises.
The drop was confirmed, and the prefix stood.

**Cause.** The node reads 1,024 batches of a connection ahead. The rest stayed in the closed socket, and was queued behind the new connection's batch.

**Fix.** Before its first batch, a connection waits until each earlier one that has hung up is read to its end.

**Test.** `what_a_closed_connection_left_unread_is_logged_before_the_changes_of_a_new_one`, on real processes.

**Cost.** A second file descriptor for each connection. A new application's first batch waits for at most one socket buffer of each closed connection.

**What failed.** At first the closed connection still stopped at 1,024 batches. A second tester then showed that 63 brief connections waited behind it and kept every place, and that an operator's `drop` was
still undone. Now a connection that has hung up is read on within 0.1 s, as far as the node's queue goes. `closed_connections_behind_a_backlog_keep_no_places` fails without that.

**What lost.** To wait before every batch: two connections that both hang up could wait for each other. Connections that are open together have no order, and an operator's `put` follows only what is in the node's queue.
