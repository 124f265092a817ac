# A fleet on copied folders passed for one after a power cut

**Found by** a tester, in an earlier round. It was a known issue.

**How it showed.** Every data folder was put back from a backup, and nobody ran `inquest restore`. The fleet sealed on. Answers lacked the newer confirmed writes, and were complete.

**Cause.** The files have the very bytes that a power cut would have left. But a copied file has a new time of birth, which no tool can set.

**Fix.** A node saves that time for one file, in `born`, and a witness on a copy says so when its log is claimed. If the owner and each witness that answers are on copies, the owner waits a few seconds for notaries that have run throughout.
Failing those, it admits a loss from its last block until its start. That needs roster format 6.

**Test.** [`losses::copied`](../../crates/lab/src/sim/losses/copied.rs).

**Cost.** One small file. A fleet that is stopped and moved to other volumes as a whole gets a gap over its downtime. Moving one node at a time makes none.

**What is left.** Images and snapshots keep the time, as does a copy over the old files. See [restores that no disk shows](../decisions/restores-that-no-disk-shows.md).
