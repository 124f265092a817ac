# A trial of kept seals, cached pages and hedges

Twenty real nodes at 100 events a second, and a gateway. Each question was asked through the API, directly, and through the relay. The API's saved answer was then checked offline.

| what was done | result |
|---|---|
| A withdrawal: `why`, `why-not`, and `why` of a route that stood | All three ways agreed. |
| The prefix came back after the window | The API's `why-not` kept its digest, and had `nearest` 15 s later. |
| Two hubs were paused | Answers about the earlier window were complete within 0.3 s, under the kept seal. |
| Another withdrawal 24 s into that pause, asked about before and after their return | Complete, with both listed as cut off, and the same digests. |
| `rewrite-log`, `drip` and `bad-witness` at three hubs | Complete, with the same digests. |
| A node was killed and started on an empty disk | Its own `why` was complete at once. |
| 90 questions, 30 at a time | All were complete, and repeats had the same digests. |

Every saved answer passed `check`. No node had inherited the gateway's setting of the allocator.

**One difference, which the manual allows.** The commands named the node that served rewritten pages, and twice exited 4. The API named nobody, presumably because it had that log's true pages already.

Not tried: expiry, rotated keys, `recover`, nodes of 0.5.0, and large questions.
