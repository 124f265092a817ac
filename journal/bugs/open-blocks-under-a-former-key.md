# Open: blocks under a former key, with no proof that they were sealed

**How it shows.** After a restore of the notaries, a keeper has confirmed writes that stay a gap. The developers of the earlier fixes named both cases.

| case | test |
|---|---|
| The keeper missed an offline quarantine, and starts after the readmitted node has gone on. | `known_issue_a_late_keeper_that_missed_the_quarantine_gives_back_its_writes` |
| The node is rotated while it is down, no keeper sees that sealed, and it is retired after the restore without running again. | `known_issue_it_returns_if_no_keeper_saw_the_new_key_sealed` |

A test beside each shows that answers do not deny those writes.

**Why the first cannot be fixed.** A keeper can stop after it has copied a block, and before the seal that confirms it. Every other disk that has that seal is then restored. What is left is a block that only the quarantined key vouches for.
A thief of that key and one lying keeper can show the same, and the node would write what they made up.

**The second** is [fixed](rotated-row-did-not-return.md) where a keeper saw the rotation sealed. Otherwise it is the same once the seals are lost. If `rotate` still reached a seal, it could note the sealed head, as `quarantine` does. That is not built: a note also makes a starting node wait for an operator, and bears on which rows lapse.
