# A revoked key read from a node that had been down

**How it showed.** A node that was down or paused during a `revoke` served logs to that key until a peer told it.

**Cause.** It listened and served before it had spoken to any peer.

**Fix.** After a start or a pause, reads of logs wait 1.5 s. After a start they wait up to 5 s while peers are connected and none has named its version. A call whose key is revoked meanwhile is dropped.
Going on at the first peer's word would let a liar open the door.

**Tests.** `a_starting_node_serves_no_log_before_its_peers_could_tell_of_a_revocation`, `reads_wait_after_a_start_and_after_a_pause`.

**Cost.** For that time, askers get the log from a witness, or wait.

**What is left.** A node that reaches no peer sees what the last running node sees, and that one must answer about the sealed past. Status and evidence are not held back, since `status` waits only 2 s for them.

**Why no design closes it.** Take a node that was down, and comes back alone. In one run a key was revoked meanwhile, and in the other it was not. The node's disk, its clock and the
asker's messages are the same in both. In the second the node must serve the sealed past, even without a quorum. So it serves the key in the first too. The same holds for a write at a node that
is cut off, which must go on recording.

| considered | why it fails |
|---|---|
| Serve only after hearing a peer | That peer may have missed it too, or lie. Only a quorum is sure to know, and then no question is answered during an outage. |
| Keys that expire, or a fresh seal as a ticket | An outage longer than the term shuts out every operator, and within the term the revoked key still reads. |
| `revoke` waits for every node | It never ends while a node is dead, and the key reads meanwhile. It names the nodes that it did not reach. |

`known_issue_a_node_that_missed_a_revocation_and_reaches_no_peer_shuts_that_key_out` shows the read, and that one peer ends it.
