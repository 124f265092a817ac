# Independent tests of the speed work and of format 6

Two testers who had written none of the code had half an hour each, on real processes of `2d818d05` and `19fd22f9`. They made ten finds, of which four are fixed.

## Questions

About 1,450 questions were compared with an earlier build, and their saved answers checked offline: beside filters and liars, in pools and chains, and under random rules. The speed work gave no false vertex or accusation, and left no liar unnamed.

| find | since | |
|---|---|---|
| A command of 0.6.0 could not decode a distant new gateway's proof. | 0.7.0 | [Fixed](../bugs/an-older-command-could-not-decode-a-proof.md) |
| A true saved answer of 0.6.0 about a lease was `REVISED`. | 0.7.0 | [Fixed](../bugs/a-true-lapse-in-an-older-answer-was-called-a-bystander.md) |
| `why` names one of two returns that a quorum needed. | 0.6.0 names neither | Open |
| `why` names a lapse that was undone before the window. | 0.7.0 | Open |
| `history` of an address is partial through a distant gateway of 0.6.0. | 0.7.0 | Open |

Leads: a `why-not` that ran out of work blamed clocks under rules that have none. `effects` over 2,300 beliefs under one `prefer min` is partial. One routing answer of 0.6.0 beside liars was `REVISED` offline, for its gaps.

Not tried: a full cache, a `get` of a million rows, junk replies and stalling logs.

## Losses and sealing

There were 42 random losses with late keepers, 6 with an archive, 7 with copied folders, 4 rolling upgrades with racks under load, and 11 changes and faults of racks. None forked the history, called a correct node a liar, or gave a false `RECOVER`.

| find | since | |
|---|---|---|
| `roster upgrade` seated nodes that were down, and stopped the sealing. | Format 6 | [Fixed](../bugs/an-upgrade-seated-nodes-that-were-down.md) |
| A node that was readmitted after an accepted loss never recorded again. | 0.7.0 | Fixed in `7a7d34ed` |
| The gap on copied folders misses an empty folder and a copy over the old files, and marks a moved fleet as `LOST`. | The last is new | Open. The fix stays, since the old bug was a silent loss. |
| After `accept-loss` and a new key, a late keeper's writes stay gone. | 0.6.0 | Open |
| A late keeper calls a sound archive damaged. | 0.7.0 or earlier | Open |

Leads: `why-late` after `accept-loss` shows a long wait on a link that did not happen. `recover` lists a write under `TAIL` as left out, and it returns. A witness's replay that starts at a `Lost` block may read the state before it.

Not tried: lying notaries, partitions, power cuts, and over 164 nodes.

No tester has tried the four fixes, the fixes on observed tables and of `why-late`, or the leader that [reads its reports first](../bugs/a-leader-that-was-held-up-passed-everyone-by.md).
