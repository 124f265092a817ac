# A revocation succeeded, and reached no node

**How it showed.** With four of 14 nodes dead, `retire` signed a version and held it back, since it would have seated the other three as notaries. Then
`revoke`, `rotate` and `hold` each exited 0 and sent nothing. The revoked operator stayed on every node's roster.

**Cause.** The rule for holding a version back looked at all the unsent versions together, and so took any later change for part of the retirement.

**Fix.** Only a version that itself takes a node out is held back. Any other is refused, and the message names the nodes to start or retire.

**Test.** `a_revocation_does_not_succeed_behind_a_retirement_that_is_held_back`.

**Cost.** A revocation has to wait for the next retirement, which takes a few seconds.
