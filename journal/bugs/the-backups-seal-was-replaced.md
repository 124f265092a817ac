# The backup's seal was replaced before `recover` saw it

**Found by** independent tests of the operator's tools and of restores, on real processes.

**How it showed.** A node was retired, or got a new key and an empty disk, after the backup. After a restore by the manual, the plan kept none of its log, and listed all of it as a `TAIL`. Three sound copies were there.

**Cause.** One notary had kept its disk. The restored ones took its later table, and overwrote their own. No copy reached the later row, and a former key vouches for nothing. An earlier fix had
the owner show the row that it started with, which helps only if the owner runs, on its backup, and has not restarted.

**Fix.** A notary saves the table that it starts with (`notary/earlier.rs`). `recover` asks for the rows of those logs that no copy has up to their latest row. A table is kept while it has one of the last three heads
of some log, and at most eight are. A log that cannot go on stands still, so a crash loop does not displace its row.

Saving each row with its keepers was rejected: most of them fetch a whole seal only every ten minutes. Sending whole tables would add gigabytes to the survey of a large fleet.

**Test.** `the_backups_seals_vouch_for_a_log_whose_key_has_ended_since`.

**Cost.** As a rule three more tables on a notary's disk and in its memory. A notary that still runs 0.4.0 has kept none.
