# Leads while a quarter of the fleet is silent

## Problem

`incident --silence-quarter` once had [18 wrong answers](../runs/harder-incidents.md) on 200 nodes, and was not run again. On 64 nodes it now had none in 300 questions, nor had `--kill-machine`.
That fleet is too small to show the fault. On 200 nodes, a starved run had two wrong answers, and neither was kept: 251 refusals had taken all places. Refusals now get half of them.

So `lab bench cost` got `--silence-quarter`, under which a quarter of a stopped cluster serves nothing. Three of the first four seeds, on 200 and 300 nodes, had wrong answers.

| wrong | cause |
|---|---|
| 28 of 612 had a gap at a correct node: `too much lies behind its false steps` | Nearly every step rests on some peer that cannot be read, so each is a break to look behind. Mostly the cause was in a silent log. The search could then only end at its limit. |
| A `why-not` named a link that had always been there, with all gaps in the background | The cause was in a silent log. |

## Options

| option | result |
|---|---|
| A lower limit for breaks that are no false steps | Not built. Searches that found their lead had up to 427 vertices, and those that met the limit as few as 367. |
| **End the search once trials on the notes show that the rest of the cause is in logs that nobody serves** | Built. The changes there count only if the others do not give the value without them. So the other end of a cut link is still sought. |
| **In an outage, the limit is a `LIMIT` line** | Built, for searches that trials do not cover. The answer is partial already, and its gaps name the right nodes. |

## Figures

Each row is the same questions before and after, in one process, at a load of about 200. The later build also has smaller parcels. No lead was lost.

| nodes, questions | wrong | gateway's CPU ms: mean | most | client's mean | proof, kB |
|---|---|---|---|---|---|
| 200, 250 | 14 to 1 | 452 to 165 | 7,305 to 5,319 | 144 to 56 | 2,540 to 1,050 |
| 200, 250 | 2 to 0 | 229 to 147 | 6,813 to 2,041 | 80 to 71 | 1,833 to 1,135 |
| 300, 112 | 13 to 0 | 2,182 to 191 | 26,350 to 8,455 | 324 to 77 | 3,231 to 945 |

The one that stayed is the `why-not`. The others now end at the outage, with no lead.
`52d571fc` fixed that one too. At `a220fe94`, that seed and four new ones on 64 to 1,000 nodes had no wrong answer in 1,250 questions. No live cluster was silenced again.

## What is left

- The notes showed the withdrawal at the silent node, but `why` did not. [It does now](../bugs/a-lead-from-the-notes.md).
- A search that does find its lead can take 2 s of CPU and 90 round trips, and one that trials do not cover 8 s and 170. So the p99 of 2 s is probably missed.
