# Restores that look alike

Four known limits were read again, to see whether any surviving disk tells the two histories apart. None was changed.

| limit | the two histories | why no default is right in both |
|---|---|---|
| Writes under a former key stay a gap without `--trust-tail`. | The node confirmed them and every seal of them is lost. Or a thief signed the same bytes for a lying keeper. | `blocks_that_only_a_replaced_key_vouches_for_look_the_same_as_those_of_a_thief` builds both from the same blocks. What a backup's seal shows is now kept (`the-backups-seal-was-replaced.md`). |
| While every newer disk is down, a restored fleet shows no gap until `recover`. Founders on empty disks seal anew. | A restore. Or a power cut at the time of the backup, or the cluster's first day. | The running nodes have the same bytes. Waiting for every node would let one dead machine stop each cold start, and a gap at each cold start would be a false loss. |
| A quorum on empty disks votes again in a round that no other notary saw. | The disks were lost just after the vote, or just before. | No surviving disk has the vote. Skipping some rounds only moves the case to a later one. |
| Founders that sealed alone halt a healthy fleet until `recover`. | They confirmed writes on their own. Or they did not. | Their seals show heads, and not what is in them. Going on, as 0.3.0 did, would drop such writes with no gap, and only the root key can sign one. |

The last is a choice, and not a proof. Those founders could admit the loss in their own rows, but one that dies first would leave it unadmitted. That was not built.
