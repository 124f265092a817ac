# Two clusters with one identity

**How it showed.** An operator deleted `roster.json` and the data, and ran `roster init` again. A node that had kept its folder
was taken as a member, and its higher seal replaced the new cluster's history.

**Cause.** `init` reused `root.key`, and the first roster has nothing else that is random.

**Fix.** `init` refuses a folder that has a root key, and writes the key only once the roster is valid. A nonce would have
changed the roster's format for no more gain.

**Test.** `a_cluster_that_is_founded_again_has_another_identity`, in `crates/inquest/tests/deploy/founding.rs`.
