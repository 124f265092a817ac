# Notaries disagreed on a last row

**How it showed.** A reviewer of the [earlier fix](last-row-stopped-the-seals.md) found it in the seal simulator, after a rollback that took a retired node's row, with one lying keeper and one lying notary:

| case | result |
|---|---|
| All notaries had the proof of the row, and no head yet. Then three of its five signers got new keys, and the heads were offered | No seal in the 20 s that were watched. With only the certified head, leaders still failed after five minutes |
| Two rollbacks had left two certified rows that end at one time. Each was shown to a part of the notaries | No seal in five minutes |

**Cause.** A proof was judged once, on arrival. After the new keys, notaries that had restarted refused it, and shunned those that still passed it on, along with their votes.
And of two proofs with one time, each notary kept the first.

**Fix.** A notary forgets a proof that its new roster no longer vouches for, and shuns only the sender of one with bad signatures. Heads with one time are ranked by length, then by hash.

**Tests.** `nor_does_one_that_only_some_notaries_still_believe` and `nor_do_two_last_rows_that_end_at_one_time` in `crates/seal/tests/last_rows.rs`.

**Cost.** A forgotten proof no longer brings its row back. That was already so for one that arrived after the new keys.

**What failed.** Not shunning was not enough: seals went on, but leaders kept failing. A keeper's report did not show the second case, since it counts only when repeated after 5 s.
