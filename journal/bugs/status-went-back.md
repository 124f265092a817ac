# `status` showed an earlier horizon after a restore

**How it showed.** With all notaries on old disks, `status` showed seal 72, then seal 17 for 3 s, then 73.

**Cause.** A notary serves its last whole seal, even while it knows of a later one.

**Fix.** When its seal is not fresh, `status` asks 64 nodes for the latest seal that each has seen, checks the certificates, and shows the latest horizon.
A line says which seal the rest of the report is from. Withholding the old seal was not taken: without a quorum, questions about the sealed past would
then be refused for good.

**Test.** `status_shows_no_earlier_horizon_while_only_a_notary_on_an_old_disk_runs`, in `crates/inquest/tests/deploy/founding.rs`.

**Cost.** Up to 1 s more for a `status` whose seal is old, while a node hangs.
