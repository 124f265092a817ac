# A revoked key read from a node that had been down

**How it showed.** A node that was down or paused during a `revoke` served logs to that key until a peer told it.

**Cause.** It listened and served before it had spoken to any peer.

**Fix.** After a start or a pause, reads of logs wait 1.5 s. After a start they wait up to 5 s while peers are connected and none has named its version. A call whose key is revoked meanwhile is dropped.
Going on at the first peer's word would let a liar open the door.

**Tests.** `a_starting_node_serves_no_log_before_its_peers_could_tell_of_a_revocation`, `reads_wait_after_a_start_and_after_a_pause`.

**Cost.** For that time, askers get the log from a witness, or wait.

**What is left.** A node that reaches no peer sees what the last running node sees, and that one must answer about the sealed past. Status and evidence are not held back, since `status` waits only 2 s for them.
