# Room for copies

## The problem

There was one threshold, 5% of the disk or 1 GiB: the *reserve*. Spares copied down to it, and witnesses gave up at it. So [replacing one witness replaced three more](../bugs/one-full-disk-filled-all.md).

## What we chose

A copy must leave as much free above the reserve as it takes, up to a limit for its purpose.

| purpose | the limit |
|---|---|
| New blocks of a log that the roster gives the node | none |
| Old blocks of such a log | an eighth of the reserve |
| The recent blocks that a spare needs in order to count | half the reserve |
| Keeping a spare's old blocks | the reserve |
| Fetching them, counted for all at once and beside other fetches | a tenth of the disk, with the reserve |

A spare asks the log's keepers for its size. A log that would fit even at 4 KiB a record needs no asking. Keepers on 0.6.0 do not answer, so each reply must fit as well.

A witness or spare that cannot fit the log says so. The owner then asks 32 nodes of its line for room, enlists the first that has some, and releases the spare once that copy is whole.
For a gone owner, the spare is silent, and the keepers go on to the next, within the first 32 that run.

Under pressure, a spare deletes whole files below the last sealed snapshot, once the owner and two witnesses before it in line vouch for them. A released spare asks every 5 s whether it may go.

## Not taken

| option | why |
|---|---|
| A second fixed threshold for spares | Between the two, no node would stand in for a dead witness, even for a log of a few kilobytes. |
| Estimate the size from the number of records | A new spare does not know how many have expired or are archived. |
| A spare without room declines | The owner would walk its whole line, leaving recent blocks everywhere and confirming in fits. |
| Delete on the word of two | Two liars could then have a correct spare forget a log. |

## Left

- A spare deletes nothing within one file, which is about half an hour of log, nor of a log whose owner is gone.
- An owner on 0.6.0 does not hear that a spare lacks room, so its log stays short until it is upgraded.
- A spare does not know the size of the recent blocks beforehand. One that declines halfway keeps its part until the witnesses before it are back.
- Nothing stops the repair of a node's own log.
