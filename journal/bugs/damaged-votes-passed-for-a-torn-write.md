# Damage to a notary's journal passed for a torn write

**Found by** reading, in a review of marked restores.

**How it showed.** In the simulator, notaries whose journals were damaged started from their last bases as if they were sound.

**Cause.** Replay stops at the first entry that fails its checksum, and nothing said how many there had been.

**Fix.** `notary/votes-length` has the count, as `length` has for a log. It is written after each sync, and removed before each new base. With fewer entries than that, the disk gets the mark of a restore.

Looking for sound entries after the bad one would not do. Those of an earlier base chain just as well, and a torn write can keep its later sectors, so a power cut could mark every notary.
Nor would the mark of an empty disk do: with it, the notaries of a young cluster, whose base has no seal yet, may found it anew.

**Tests.** `a_counted_journal_tells_damage_from_any_power_loss` and `notaries_with_damaged_journals_seal_no_height_twice`.

**Cost.** One small write without a sync for each save, and two syncs of the folder for each base. A power loss can leave the count too low, by what the system had not written back yet, and damage to those entries then still passes.
