# A revoked key wrote at a node that had missed the revocation

**How it showed.** The README listed it without a test. The developer who wrote the tests found three cases.

| the node | result |
|---|---|
| was paused during the `revoke` | In two runs of three, it logged the write on waking, before a peer's roster reached it. The write stood. |
| was not reached, but still gets seals | `revoke` returned before any seal was under its version, so for a second or two a seal could confirm that key's write. Only that window was shown. |
| is cut off | It logs the write, which stands once the node is back. The caller gets no confirmation. |

**Cause.** Only reads [waited after a pause](reads-before-the-revocation-came.md). And the command waited for a seal only if it took a node out.

**Fix.** Writes and `accept-loss` wait as reads do. A change that ends a key's right to write, and misses a node, returns only once a seal is under its version. No node can check
such a seal without that version, and it closes the key's connections as it takes the version.

**Tests.** In `deploy/revocations.rs`: `a_node_that_wakes_logs_no_write_of_a_key_that_was_revoked_meanwhile` and `a_revocation_that_misses_a_node_returns_only_once_it_is_sealed`.

**Cost.** An operator's write waits up to 1.5 s after a pause, and up to 5 s after a start. Such a `revoke` takes about 2 s longer.

**What is left.** The third case, in `known_issue_a_node_that_is_cut_off_logs_no_write_of_a_revoked_key`. The node sees what it would see with no revocation, and must then go on recording.
It cannot drop the write later, since a logged event survives, and nothing tells it whether the write came before the `revoke`. If the command reaches no quorum, it cannot wait for a seal, and says so.
