# Damage to a notary's journal passed for a torn write

**Found by** reading, in a review of marked restores.

**How it showed.** In the simulator, notaries whose journals were damaged started from their last bases as if they were sound.

**Cause.** Replay stops at the first entry that fails its checksum, and nothing said how many there had been.

**Fix.** `notary/votes-length` has the count, as `length` has for a log. It is written after each sync, and removed before each new base. With fewer entries than that, the disk gets the mark of a restore.

Looking for sound entries after the bad one would not do. Those of an earlier base chain just as well, and a torn write can keep its later sectors, so a power cut could mark every notary.
Nor would the mark of an empty disk do: with it, the notaries of a young cluster, whose base has no seal yet, may found it anew.

**Tests.** `a_counted_journal_tells_damage_from_any_power_loss` and `notaries_with_damaged_journals_seal_no_height_twice`.

**Cost.** One small write without a sync for each save, and two syncs of the folder for each base.

## After a power loss

The count is never synced, so a power loss could leave it too low, and damage to up to half a minute of votes still passed.
Each write of the journal now ends with a trailer in the same file, which says how many entries were durable before it, and shares its sync. That costs one more page for each sync, and no wait.
The same test now also damages the journal after a power loss.

Damage to the very last write leaves the same bytes as a tear of it. Such a notary has forgotten its votes in one seal, which [the tolerated number](../../docs/trust.md#limits-of-the-seal) allows for.
To tell the two apart would take a second sync before each vote is sent.
