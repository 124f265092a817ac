# A new era dropped some doubts, and stretched others

**Found by** an independent test of restores, on real processes.

| how it showed | cause | fix |
|---|---|---|
| After one boot with clocks a year ahead, the next era dropped every doubt. `get` then exited 0 without a confirmed write. | Doubts went by the clock, but logs age only while the fleet runs, and retention can rise. | A doubt goes only once whole copies lack a later sealed block. |
| Each era stretched the doubt of a retired node to its own time, and `accept-loss` was refused for that. | The roster's note of its end stayed later than its head. | An end that a doubt already covers is no new loss. |

**Tests.** Two cases in `a_later_era_keeps_the_doubts_that_no_late_disk_has_filled`.

**Cost.** Each era repeats nearly all earlier doubts in the roster.
