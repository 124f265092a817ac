# Restored notaries voted at old heights although a node had shown a later seal

**How it showed.** In a seeded run of roster changes and restores, a quorum from disks of several ages voted at height 20, while a node that had
seen seal 38 was answering them.

**Cause.** A node heeded a later seal only if it had a seat at its own tip, or at that seal. One with neither then caught up to a seal in between, where it
had a seat, and voted. A notary that gave up a doubted tip also forgot what it had been shown.

**Fix.** A seat at any version on the way counts, for the later seal and for listening at a start. What was shown outlasts a fresh start.

**Test.** `crates/seal/tests/mishaps.rs`, which mixes roster commands, restores, wiped disks, partitions and clocks that are behind. `SEAL_SEEDS` runs more seeds.

**Cost.** None.
