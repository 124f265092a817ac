# The simulator excused what it should have found

**How it showed.** Sweeps were green over lies that a staged test showed in seconds.

| it excused | now |
|---|---|
| A verified false step, if any sender of that node was a gap | No gap excuses a verified vertex. |
| Acknowledgements in a log that was a gap, or on a link that the liar's index lacks | All that were sealed count. |
| A doubt whose reason ended in "sealed late" | Removed, with that doubt. |
| A liar that went unnamed beside any sender that had lost a disk | Only a gap excuses that. |
| Any lower status, if the asker knew of any lie | The answer must name that liar. |

It now also judges messages in flight, the completeness of `effects`, a send against what its receiver logged, and roster versions. Two complete answers
must have the same vertices, leads, outcome and named liars. The first of these at once found that `why-not` showed a delivered message as in
flight: 109 of the 971 single edits, and 3 runs in 100.

## The earlier changes to the judge

We read again each change that [the third round](../decisions/lawful-run.md#where-the-judge-was-wrong) had made.

| change | verdict |
|---|---|
| The readings of a link: late batches, renewals, the order of acknowledgements, a prompt batch, a garbled first batch | Kept. Each builds a run from what was on the wire. |
| Acknowledgements count only if sealed | Kept, but no longer widened by gaps. |
| A send that was owed before the window; a named liar's marked vertices | Kept. A flush or a denied step gives the honest run. |
| A doubt about any withdrawal in a window's last 10 s | Removed. |
| A status may drop on new evidence | Narrowed, as above. |
| A message in flight to a named liar may be doubted | Kept. Only that liar could say that it had not arrived. |
| A witness that lost its disk and was replaced need not serve | Kept. |

The search's four false attestations became four ways to withhold pages, so the numbers of its cases are unchanged.
