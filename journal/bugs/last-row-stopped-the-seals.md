# A last row stopped the seals

**How it showed.** In the seal simulator, after a rollback that took an excluded node's row:

| what a liar did | result |
|---|---|
| As a notary, forwarded a retired node's unsealed head to all, and then showed them the certified row | No seal ever again |
| As a notary, forwarded a quarantined node's certified head with holders that the quarantined key had signed | No seal ever again |
| As a keeper, showed the row to three of seven notaries and offered the unsealed head to all | Two leaders failed for each seal, without end |

**Cause.** A leader's offers were reviewed only after a seal, so it proposed what the proof had since ruled out. A report was admitted by its head alone, but voters also judged its holders.
And a notary that had the proof passed it on only with that very head.

**Fix.** A notary that takes a proof drops the offers that it rules out, and passes it to all once. A voter shows it to a leader that proposes another head, which covers lost messages and restarts.
Holders are admitted by the rule that voters use.

**Tests.** The four in `crates/seal/tests/last_rows.rs`.

**Cost.** Each notary sends each proof to every other once.

**Wrong guess.** The split vote looked like a deadlock. It is not, since a new leader gets time before anyone insists on a head.
