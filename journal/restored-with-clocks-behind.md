# A fleet restored with its clocks behind

**How it showed.** A notary that was not restored came back with a seal that was both higher and later. All took its table, and every
node then waited for an operator. Writes that had no copy left had no gap either, since the new logs had other blocks with their times.

**Cause.** Such a seal looks like one that the others have missed.

**Fix.** A notary that is deciding seals right now cannot have missed one that is seconds ahead, or in which more notaries have restarted
than a quorum can spare. It skips to that seal and keeps its own table. A node that started at any time that the lost seals covered admits a gap.
The lead in time alone was tried first, and one seed in fourteen had a smaller lead.

**Test.** `restore_with_clocks_behind` in `crates/lab/src/sim/losses.rs`.

**What is left.** If that notary returns just when the others have stopped sealing, after they have sealed new writes, they still take its table.
