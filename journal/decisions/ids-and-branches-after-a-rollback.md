# Event ids and branches after a rollback

## The problem

A log that loses its end uses those positions again, so an event id that an operator had noted gave a complete answer about another event.
And an answer reads one branch of each log: `history` never showed the writes of a branch that a recovery had left, and `get` hid the sealed log where both bore one date.

## Ids

| option | verdict |
|---|---|
| The incarnation in every id | Exact even within an era, but it changes every id and digest. |
| The era of the record's block, or of its date | Needs no new format. But an id of 0.5.0 from after a recovery would look like a lost one, and many ids are made where only the position is at hand. |
| **The era notes where it cut each doubted log** | Taken. An id follows from the roster and the position, with no page read. Eras of 0.5.0 note no cut, so its ids and saved answers stay as they are. |

It costs roster format 5, which `recover` leaves out while a node runs 0.5.0. Two histories of one era still share ids, but their time is in doubt, so no such answer is complete.

## Branches

| option | verdict |
|---|---|
| Merge the branches in one answer | A key would have two values, and the verifier two logs for one node. |
| A flag that picks the branch | Nobody would know to give it. |
| **Ask once more for each other branch, and show that beside the answer** | Taken. Each is checked like any answer, also through a gateway. It costs nothing unless the roster lists a branch of that node and time. |

`why` cannot follow a left branch. The other ends of its messages were in the lost ends of its peers' logs, and without them a made-up receive looks like a true one.

## Writes that only former keys vouch for

Sequences 721997, 810655 and 9201617 leave a write as a gap until `recover --trust-tail`. In the first, the only way from a sealed head to its block is damaged in every copy. In the others, most signers of its seal have been retired or have new keys. Since 0.6.0 the first holds. So does the second [in roster format 5](../runs/data-safety-on-format-5.md#sequence-810655), where other notaries sign that seal.
Whoever holds the former keys can sign the same bytes, so taking them by default would let a thief give inputs. They are now among the manual's limits.
