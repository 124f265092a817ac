# A gateway past its cores

## Problem

On [2,400 nodes](the-tail-on-the-whole-fleet.md), 13 questions a second filled a gateway's 8 cores, and the p99 was 18 to 55 s. Its log showed three causes.

- All 94 of the 307 questions that started again had waited for one of 16 slots of 128 MiB. They had just passed 32 MiB, so memory was not short. Each lost its findings and its round trips.
- The gateway ran every question at once. A question left the queue of small ones at 16 MiB, so no limit applied.
- The pool served the question that had used least time. Equal questions then all finish together, late.

With 600 ms of CPU each, 8 cores hold 13 a second. The floor for an accepted question is its wait on an idle gateway, and all others have to be refused.

## Options

| for | option | result |
|---|---|---|
| memory | More slots in the middle class | Not built. A slot reserves four times what its question holds at first. |
| | One pool of bytes for all, in which the oldest may always grow | Not built. Fifty large questions grow in step, fill it, and then run one at a time. |
| | **Bytes for questions of up to 256 MiB, and slots for larger ones, which wait with their work** | Built. In that log, 99% moved under 12 MB, which counts as 120 MiB. Those that wait have a pool of their own, and start again only if that is full. |
| cores | A lower `--max-running` | Not built. One stalling hub would then fill every turn with questions that use no CPU. |
| | Refuse by the predicted wait | Not built. It refuses the end of a burst of large questions, whose size is not known yet. |
| | **Start as many as keep 1.5 questions wanting each core, and keep a standing queue short** | Built. The share of its time in which a question wants a core is sampled. |

## Figures

In the model of `admission/cores.rs`, 25 such questions a second for 30 s would leave the last ones waiting for 26 s. With the limit, over 97% of what the cores can hold is answered,
each within 2.5 s, and within 1.5 s after the first hundred. A refusal takes 250 ms.

Live, 21 different questions at once about jobs of 2,000 tasks went to a gateway that got about one core. 17 waited for memory and none started again. 17 were answered in 58 s, and 4 were refused at 50 s.
Small questions beside them took 13 to 54 ms, but the first waited 5 s for its turn, until the others had turned out large. So a question now counts as large as soon as it meets a tuple that rests on very many.

The pool now serves the oldest of the questions that have used under a second. That was not timed alone, and nothing here was run on 2,400 nodes.

## Beside fifty large questions

With 200 nodes, the gateway and its client on one machine, `--beside-wide 50` got 353 of 750 small questions refused. They had waited out the queue's 10 s.
Lower priority inside the gateway does not shield them from what the large ones cost the nodes and the client, which is my guess at the cause.
A wait beside a large question now counts towards neither limit. That keeps the promise, and makes nothing quicker. Its price is that an overloaded gateway does not refuse promptly while a large question runs.
