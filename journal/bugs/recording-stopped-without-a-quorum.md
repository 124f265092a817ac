# Without a quorum, recording stopped after a million batches

**Found by** an independent test of the limits.

**How it showed.** `limit_recording_stops_without_a_quorum`: a withdrawal was not logged, the peer kept the route, and nothing said why.

**Cause.** The recorder took no write while 1,048,576 waited for a seal, even if their clients had gone or had been told `unconfirmed`.

**Fix.** It gives up the oldest confirmations, and takes the write. Their clients are told `unconfirmed`, and the writes are sealed like any others.

**Test.** `a_node_without_seals_goes_on_recording_and_gives_up_only_its_oldest_confirmations`.

**Cost.** A quiet client's batch can end as `unconfirmed` because of a busy client's.
