# Leads from the notes, on real processes

A trial of `3ad67b1d`, which takes leads from trials on the notes, on a grid of 20 node processes. Where there were liars, each `why --from` was also put to a build from before that change.
Every answer was saved, and passed `check`.

| story | questions | outcome |
|---|---|---|
| Withdrawals of one or two origins, a better origin and a filter, without liars | 30 | Each change has its planted cause. |
| The same with one or two liars, of seven kinds, each confined to one prefix | 16 | The same causes and leads in both builds. |
| Four liars about everything. Three cost rises, a cut, withdrawals and new origins in one window. | 40 | 11 are the same. 24 differ only in their leads, and 5 have lost a root cause. |

Of the five, three show the withdrawal as a lead where it had been a cause. In one, a rise of the asked node's own link makes up 15 of its final cost of 33,
and is now neither a cause nor a lead, with no `LIMIT` line. The fifth also lost a rise of the asked node's own link.

The two missing rises were bugs, and are mended. The three withdrawals stay leads on purpose, since each trail to them passes a false step.
