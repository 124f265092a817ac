# Taking out the last 0.2.0 node could stop the sealing

**How it showed.** Five nodes were founded by 0.2.0, and four were upgraded. One of those was stopped. `roster quarantine` of the last old node was signed and sent, but never sealed, and writes were no longer confirmed.

**Cause.** No old node stays active in that version, so it is in the second format. The command counted the outgoing node towards the quorum that must seal it, although that node cannot read it.

**Fix.** A node of an earlier release does not count towards that quorum if the version is in the second format. The command refuses, and names the notaries to start.
A liar that poses as an old node gains nothing, since staying silent has the same effect.

**Tests.** `the_last_old_node_is_not_taken_out_while_that_needs_its_vote` in `deploy/upgrades.rs`. Beside it, `a_liar_that_poses_as_an_old_node_…` shows that a quarantine ends a liar's hold on other changes.
The refusal of those changes now says so.

**Cost.** None: the change could not have been sealed.
