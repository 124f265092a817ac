# Evidence is a claim with the pages that testing it reads

## Problem

A witness's replay says only that a log differs from what the engine gave. A third party needs a
proof of at most 1 MB that checks in 20 ms, and that can never be made against a correct node.

## Options

| option | trouble |
|---|---|
| Ship a snapshot and the records since, and replay them, as PeerReview does | Not built. A snapshot is taken at most once in 262,144 records, so by estimate that is megabytes and hundreds of milliseconds. It would prove every departure. |
| One small test for each way to lie, run on the log's own index | Chosen. 6 to 28 KB, and checking is lost in the 3 ms that the process takes to start. |

The small tests lean on the liar's index, so the index needs claims of its own (`unindexed`,
`misindexed`). The replay only suspects: each suspicion is tested as a third party would test it,
so a bug in the auditor can miss a lie but cannot accuse anyone.

## How we know that no claim holds against a correct node

`recorder/tests/accuser.rs` runs both programs on the real recorder under loss, cuts, pauses,
restarts, lost logs, quarantine, new rules and new hold times. It then tries the claims at every
position, with fitting, random and mangled keys, and with the batches that peers hold. On 60 seeds
none held, except `lost_data` against nodes that had lost their logs.

These cases shaped the claims:

- A state is only settled at the end of a step, and sends at the end of a flush. An accuser picks
  the position, so the claim checks that.
- After a loss, lookups rightly find nothing, and an accuser may have kept the old pages. A header's
  word that there was a loss counts only if the `Lost` record is there.
- Tombstones expire, so "the lookup finds nothing" proves nothing alone.
- The first plan was to convict on any two overlapping spans. A retransmission cuts spans anew, so
  only two accounts of the very same span conflict.
- A checker with an old roster must not take an unknown version for a forgery. Then a liar could
  hide behind a made-up version, so a block that is newer than its own head is `malformed`.

## How we know that departures can be proved

`recorder/tests/forger.rs` changes one record of such a log (drops, repeats, swaps, hides or flips
it, or cuts the block there), packs and signs the result, and audits it. Of 32,000 forgeries:

| outcome | count |
|---|---|
| Proven | 25,902 |
| The replay finds nothing wrong, such as a changed input, or a bit that is not stored | 5,557 |
| Noticed, and no claim holds | 541 |

The last are a step's events in another order, an input that changes nothing, or another trigger that
also bears on the event. Only the replay above could prove those. They change nothing that a node
holds or sends, so they stay as a stated limit.

The test found one real hole: a reset could retract a belief that did not stand. That is now
`misreplaced`.
