# A dishonest gateway can hide a loss after a restore

**How it showed.** An independent tester of the clients put a proxy before a gateway, which took the admissions and lost seals out of each proof. `get`, `find`, `history` and `why-not` were then complete without a
confirmed write, and the saved file passed `check`. Asked directly, they had the gap.

**Cause.** Such a loss is shown by evidence beside the log. Nothing under the seal says that it exists, and a restored log looks like one whose node was off.

**Why it is open.** Three designs were weighed, and none was built.

| design | why not |
|---|---|
| The node logs its admission, or the seal's header counts rollbacks. | The gateway chooses the seal. Restored notaries can seal for any length of time before a newer disk proves the rollback, and each of those seals covers the lost time. |
| That, and the client demands a recent seal. | It would work for live questions, but not for saved files or without a quorum. It changes the header that nodes of 0.2.0 vote on during an upgrade. |
| The client asks the notaries for their lists. | A gateway's client has no key for the nodes, and may not reach them. |

**Test.** `known_issue_a_proof_that_leaves_out_an_admission_has_a_gap`.
