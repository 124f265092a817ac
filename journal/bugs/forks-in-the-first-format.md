# Two versions with one number, in the first roster format

**How it showed.** In a cluster that 0.2.0 had founded, changes that were signed offline, or with most nodes down, stayed in the first format. Two with one number made correct nodes look like liars.

**Cause.** Signatures in that format name a version by its number. The command kept the format whenever it could not see that all nodes were upgraded.

**Fix.** It keeps the format only if it sees a node of an earlier release, and then wants a quorum of notaries to answer. Any two quorums share a correct one. A version in the second format is not pushed while such a node runs.

Binding first-format signatures to their chain fails: 0.2.0 must verify the same bytes, and the only free field is the 8-byte incarnation. That has no room for a mark, a fingerprint and enough randomness, and does not change with the version.

**Test.** `nor_in_a_cluster_that_an_earlier_release_has_founded`. The simulator now founds clusters in the second format from seed 1,000,000,000 on.

**Cost.** During an upgrade a revocation needs a quorum, or the old nodes stopped. A version that is signed offline waits until the upgrade is over.

Two commands at the same moment, and the command of 0.2.0, are in [forks-during-an-upgrade.md](forks-during-an-upgrade.md).
