# Sealing stopped once every notary was rebuilt with a new key

**How it showed.** An independent tester of the operator's tools retired three of seven founding notaries. Later all seven notaries got new keys and empty disks. Nothing was sealed again,
although six nodes had the last seal. `roster push` asked for the retired nodes.

**Cause.** None of that seal's signers was still listed under its key, so former notaries could have made it up, and the notaries ignored it. They stayed before the first seal,
whose notaries had no quorum left.

**Fix.** A starting notary takes such a seal once more active nodes than may lie have shown the same header. One of them is correct, and took it while it was vouched for.
That holds only if too many notaries of its own tip are out for a quorum, so no fleet that could seal goes another way.

**Test.** `and_when_every_notary_is_rebuilt_with_a_new_key` in `crates/seal/tests/rosters.rs`. The tester's run then had every write, and listed one retired node under `LOST` as `(perhaps)`.

**Cost.** None known.

**Open.** Sealing still stops if those notaries start on a backup from before the retirements. The cause was not traced.
Test: `known_issue_and_when_they_start_on_a_backup_from_before_the_retirements`.
