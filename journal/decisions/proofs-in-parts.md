# Proofs in parts, and notes that come once

## Problem

We kept the replies of one run on [2,400 nodes at the full rate](relaying-notes.md#the-next-question-for-many-machines), at `de7ebfcc`: 200 questions at 5 a second, none wrong.
It had a debug log, profilers and a client without link-time optimization, so its p50 of 1.1 s and p99 of 6.7 s are not the build's best. The gateway's median was 0.47 s. So over half of the wait came after the walk.

| what | size |
|---|---|
| A `why` about a route | 3 to 20 MB, 40 to 500 logs, 100 to 370 ms of the client's CPU. Six replies of the 200 had over 60 MB. |
| The notes of its span, for a client with none | 8.4 MB. Three fifths of that is the links between pages. |
| The same notes under the next seal, or for a span 32 s longer | 4 MB again. A walk that lacked only its first page was sent all of them. |
| Questions that began together | Each fetched the same 8.4 MB. |
| A cold command through the gateway, about a route | 1.4 to 3.0 s, in four tries |

The gateway fetched its own notes only once a try at the verdict had lacked them, which took up to 0.57 s. Notaries had lost the pages of the eleven busiest nodes, whose rooms held about 15 s.

## Roofline

A link carried 50 to 80 MB/s, so 10 MB is 160 ms, and its check on 8 cores at least 30. Most of those bytes are at the gateway halfway through its walk. If they leave then, only the last verdict is left to wait for.

## Options for the proof

| option | result |
|---|---|
| One streamed reply | Not built. A refusal would come after status 200, a buffering proxy would undo it, and the deadline, the access log and the bound on transfers would each need a second form. |
| The client keeps pages and findings between questions | Not built. It would save about half, but only for the benchmark's client: an engineer's command lives for one question. |
| **The client asks for parts beside its question** | Built. Each is an ordinary reply, and what was not collected comes at the end. A lost part costs a second question, and never a gap. |

## Each change's own gain

Parts, on 200 nodes and one machine of 32 cores, where bytes cost nothing to move. The builds took turns, at 50 questions a second.

| | p50, ms | p99, ms | client's CPU, ms |
|---|---|---|---|
| `7ce89ea5` | 43, 40, 34 | 340, 262, 185 | 46, 48, 49 |
| `0a8a0d3f`, which also has the changes to notes | 37, 42, 32 | 175, 280, 158 | 66, 78, 71 |

Each part had been spread over all cores, and we took waking those for the extra CPU. A part now runs on one.
To run only confirmations early, and not guesses too, made no difference that two pairs of runs on a busy machine could show.

Notes, on the kept replies:

| a client fetches | before, MB | after |
|---|---|---|
| Its first span. The gain is compression alone. | 8.4 | 3.1 |
| A later span under a later seal. The request now names the blocks that it has. | 3.8 | 0.67 |
| A span that starts 32 s earlier | 4.3 | 0.36 |

These were not timed alone: the overflow on each shelf, one fetch at a time at a client, and fetching each new span when its first question starts.
Following the notes had also put a walk in the shared cache every 5 s, which no question could use.

## The next questions for many machines

Parts pay where bytes take time to move, and the shorter hunts, smaller pages and earlier trials of the same build matter only with the whole fleet's hubs at the full rate.
Are answers still right there, what is the wait, and how many questions a second does one gateway hold? That takes the same 140 machines: once before the last fixes, and once for the final figures.

The first of those runs had `2b96103c`, without link-time optimization, and a gateway with a debug log and a profiler. At 8 questions a second, the p50 was 0.79 s and the p99 6.0 s.
Of 200 questions one was refused as busy, and no answer was false. The gateway's own median was 0.59 s, so a quarter of the wait now came after the walk. The client received 6.7 MB a question, down from 10.
A second gateway refused about a tenth at 13 a second, until our own time limit ended that run.

So the gateway's CPU, at 530 ms a question, was the bottleneck again. About 5% of it was ours: each finished job told the outbox of all its pages so far. It now tells of the new ones.
Compressing every proof also costs there. On 1,000 stopped nodes a gateway's median went from 51 to 77 ms with it, while its mean stayed at 113.
