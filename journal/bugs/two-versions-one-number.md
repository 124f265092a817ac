# Two roster versions with one number

**How it showed.** Two operators each signed a version 1, with different rules. Each side judged the other's logs by its own rules, and
proved correct nodes to be liars. `push` also said that all nodes had a revocation that all had refused.

**Cause.** Signatures named a version by its number alone, and so did `push` when it counted nodes.

**Fix.** In the second roster format, a node's signature covers the version's fingerprint, so nothing signed on one branch verifies on the
other. Comparing fingerprints when connecting would not do, since a liar can carry blocks across. A node counts as having a version only if it
accepted that very version. A change is refused if half of the notaries are silent, unless it only concerns operators, keys or addresses.

**Tests.** `what_is_signed_under_one_version_never_passes_under_another_of_that_number`, `a_second_version_with_one_number_is_refused`.

**Cost.** Release 0.2.0 cannot read the format. An older cluster has [its own fix](forks-in-the-first-format.md).
