# A last row was forgotten once it had returned

**How it showed.** The reviewer of the [earlier fix](notaries-disagreed-on-a-last-row.md) found it in the seal simulator. A retired node's row had returned after a rollback. Then notaries restarted, and a liar offered a later head that had never been sealed.

| notaries that had restarted | result |
|---|---|
| three or four of seven | Leaders failed at each seal, for as long as it was watched |
| all | The head was sealed, so unconfirmed inputs could enter complete answers about the past |

**Cause.** The proof of the last row was kept only in memory. And a notary that lacked it refused it from the others, since it showed nothing beyond the sealed row.

**Fix.** A notary saves the proof. It also takes one for the very row that is sealed, if that proof is from before the rollback. A later one would let a liar declare a cut row the last.
Saving was not enough: disks that were emptied one after another lost it all the same, as new seats would. So at each seal a notary shows one of its proofs to one other.

**Tests.** `nor_does_a_later_head_that_only_some_notaries_would_take`, `a_last_row_stays_the_last_when_every_notary_has_restarted` and the one after it, in `crates/seal/tests/last_rows.rs`.
`nor_does_one_that_some_notaries_forget` now empties their disks, or they would forget nothing.

**Cost.** One more kind of entry in a notary's journal, with a certificate for each such row. A notary that has any sends one more certificate at each seal.

**What is left.** If a quorum loses the proof at once, or new keys void it, a lying keeper can still get a retired node's unsealed blocks sealed. That is as if no keeper had saved the row (`known_issue_no_unsealed_tail_is_sealed_once_new_keys_have_voided_the_proof`).
To refuse every head without a proof would give up the confirmed writes that only such a head brings back.
