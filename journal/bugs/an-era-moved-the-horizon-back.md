# An era's first seal moved the horizon back

**Found by** the history checker, on seeds 7310057, 7310062, 7310095, 7310096 and 7320003 (P21). Their records were not kept, so the cause was read and then staged.

**Cause.** Notaries that have not halted seal on between the survey of `recover` and the arrival of its era. The era starts from the survey's table.
Its first seal passes nobody by, so one node that had not reported again held the horizon at the survey's.

**The fix.** A notary that takes an era's table remembers the horizon of its last seal or lock, and objects to a first seal with less. A quorum was locked on the last seal, so every quorum has such a notary.
The leader waits until the heads have come, or until the nodes that lack one are overdue. Only then does it pass them by, as any later seal would.

| not taken | why |
|---|---|
| Only wait for the heads | A node may have stopped, or need that seal to start. |
| Sign a later horizon into the era | Late disks are compared with it, so a loss could go unnoticed. |
| Keep the first seal from askers | The signed seals would still go back. |

**Tests.** `an_era_keeps_the_horizon_of_seals_made_after_its_survey` and `an_era_keeps_that_horizon_although_a_node_has_stopped`. Both failed before.

**Cost.** Such a first seal comes up to 3.5 s later. Notaries up to 0.5.0 reject one that passes a node by, so the former horizon is insisted on for only 28 s.
It is not saved, so a notary that restarts between the era's table and its first seal forgets it.
