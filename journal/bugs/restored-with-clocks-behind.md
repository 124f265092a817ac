# A fleet restored with its clocks behind

**How it showed.** A notary that was not restored came back with a seal that was both higher and later. All took its table, and every
node then waited for an operator. Writes that had no copy left had no gap either, since the new logs had other blocks with their times.

**Cause.** Such a seal looks like one that the others have missed.

**Fix.** A notary that is deciding seals right now cannot have missed one that is seconds ahead, or in which more notaries have restarted
than a quorum can spare. It skips to that seal and keeps its own table. A node that started at any time that the lost seals covered admits a gap.
The lead in time alone was tried first, and one seed in fourteen had a smaller lead.

**Test.** `restore_with_clocks_behind` in `crates/lab/src/sim/losses.rs`.

## A cold start

If that notary returned just when the others had stopped sealing, they still took its table. No header names the one before, so nothing in the two seals
tells a fork from a restore to an ancestor. Incarnations do not either, once the backup was taken cold.

**Fix.** If a quorum has restarted between its tip and the later seal, a notary asks the fleet what it holds. When a quorum of notaries and most nodes hold
only earlier seals, it keeps its table, just as if that notary had returned a few seconds later. If the foreign seal is later and lower, there is no height to
skip to, so the notaries only move their clocks up to it.

**Test.** `crates/lab/src/sim/losses/histories.rs`.

**Cost.** One round trip for a notary that was down while a quorum restarted, and up to 2 s if it cannot hear enough of them.
