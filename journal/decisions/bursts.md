# What `why` explains

## The problem

`why` explained the window's last change. After a withdrawal, that change's triggers run through the whole hunt for a way out. On
300 nodes at the full rate that was 10,500 vertices and 155 round trips, and with 15 liars it found the withdrawal in 0 of 48
questions. The first change of the same burst found it in 34.

## What we tried

Each row is `why` at the nodes that a withdrawal touched, from a cold command line, on one machine.

| question | fleet | names the withdrawal | vertices, round trips, KB at the median |
|---|---|---|---|
| the last change (`--last`) | 80 nodes, 4 liars, `9bc70e5` | 11 of 24 | 2,730; 41; 4,767 |
| the burst, with folds | the same logs | 48 of 48 | 16; 6; 410 |
| the burst, with folds and leads | 80 nodes, 8 liars, `2503b07` | 23 of 72, and 49 as a lead | 50; 22; 890 |

In the last fleet a liar near the hubs offered every route at cost 0, so its offer was the first thing that most nodes heard.

## How far a fold goes

The plan was to fold to the first change of the key's burst, which ends at a quiet 5 s. That is wrong when two incidents
share a burst: the fold skips the second and blames the first. We raised the cost of six links on 24 nodes, withdrew the prefix 2 s
later, and asked at the other 23 (`8b7b77c`, with `PAUSE_MS` and `MIN_FOLDED` changed for the first row).

| a fold stops at | names the withdrawal |
|---|---|
| a quiet 5 s, and folds any number of changes | 11 of 23 |
| a pause of 1 s, and folds three changes or more | 23 of 23 |

A hunt moves at the pace of ticks, so it seldom pauses for a second. If it does, the last change's trail is longer and the first
change's trail is still there. Within the run, the fold goes to the change that ended the best value, and not to the earliest
change. Otherwise a prefix that is announced and withdrawn at once would be gone because it was announced.

We rejected following the last dead value back to whatever ended it. That needs no threshold, but the last dead path is the
longest, so it has the cost and the exposure to liars that we set out to avoid.

## Conditions

Following every cause of every vertex leads from a condition into the hunt that once set it off. So a step leads only to its
supports, and a separate query follows triggers along the few trails. The choice depends on the record alone and not on how it was
reached, so the finder can still follow it ahead of the verdict, and a job's 50,000 conditions need no second query each.

## A key that is never quiet

At first such a burst was checked over all of its 60 s, and its first change was explained. For a prefix with 24 changes a second
that took 376 ms and 3.2 MB, against 38 ms and 30 KB for `--last`, and added a cause from an arbitrary moment. Now only its end is
explained and checked, and the rest is marked as the node's word.

## Leads

The first version followed the three latest messages that reached the liar. Those are often echoes from the middle of the hunt,
and in two questions of a benchmark run they ended at another liar's reset. It now follows the first news and the last.

A withdrawal behind a reset does not fit the promise that the past holds still. Its sender may seal it long after the question was
answered.

| if the sender has not sealed that time | what goes wrong |
|---|---|
| List a gap. | Every answer about a dead node is partial for ever. |
| List none, and verify the withdrawal when it comes. | The simulator found an answer that gained a verified cause (seed 31). |
| List none, keep it outside the digest, and make it a lead if it was sealed late. | Chosen. A sender that the horizon has passed, and that seals within 10 s, can still add a cause. |

## What a liar has tainted

Marking what follows from a faulty vertex missed the commonest lie. A stale belief leaves every logged send true at its own time.
`effects NODE` therefore checks each table of sends as it stands, and each send only if its table is false. It also missed an
equivocation, whose send was shown as still in flight. An arrival is now matched by its position, and signatures settle the rest.

## A withdrawal that is sealed a little late

A sender that the horizon has passed can still seal within 10 s, and so not count as late. A withdrawal in that part then
adds a cause to an answer that was complete. The digest stays the same.

We listed a gap until the 10 s had run out (c8a774b). That made every answer about a node's death partial for its first 8 s,
which is when people ask, and the test of a dead worker failed. We took it out again. A seal that recorded which rows were
behind its horizon would close this with no gap.

It is closed now without either. Every seal that can answer the question has its horizon past the window's end, and a row that is
not late is at most 10 s behind that. So every complete answer has a prompt withdrawal from 10 s or more before the window's end, and that
one is a cause. A later one is a lead in every answer, whether or not it happened to be sealed. The price is that a question which
ends right after a reset shows the withdrawal only as a lead. The judge now fails two complete answers whose root causes differ.
