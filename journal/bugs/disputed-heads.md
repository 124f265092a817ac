# Leaders kept failing over a retired node's head

**How it showed.** The reviewer of the [fix for last rows](notaries-disagreed-on-a-last-row.md) found it in the seal simulator. After a rollback every notary got a new key, and then three lost their disks.
Once a retired node's head was offered, leaders failed at each seal for as long as it was watched. The horizon kept up.

**Cause.** Those three no longer believed the proof of the rollback, and refused the head. The others had saved it, and insisted. It was the fourth fault in which notaries differed in what they knew of an excluded node.

**Fix.** For the whole kind: once eight leaders have failed while such a head waits, a notary neither proposes it nor asks for it, until five minutes after the first. It still votes for it.

**Test.** `a_rollback_that_only_some_notaries_still_believe_does_not_hinder_the_seals` in `crates/seal/tests/last_rows.rs`.

**Cost.** If eight leaders fail for other reasons, a lost row returns up to five minutes later. A dispute that lasts costs some eight leaders every five minutes.

| considered | why not |
|---|---|
| Forget a rollback that new keys have voided | Confirmed writes of retired nodes could then never return after a few rotations or retirements. |
| Take it on the word of several notaries | It settles only this cause, and keeps the logs of retired nodes open to a liar for good. |

**What is left.** In the case above, the row does not return.
