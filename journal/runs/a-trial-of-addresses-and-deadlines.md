# A trial of addresses and deadlines

Fourteen questions on real processes, by someone who had not written [the mends](../bugs/the-last-wrong-answers-by-kind.md). Observed tables, cut links and restores were not tried.

| cluster | story | result |
|---|---|---|
| 20 nodes, one liar, seed 9 | A /8, a /16 and a /24 over one address. The middle one goes first and returns, the longest flaps, the shortest goes while it is hidden, and then all are gone. Nine questions with all verbs. | All right. Each withdrawn prefix is a cause, and each cure has one edit. |
| 18 nodes, seed 3 | Two rules give `start(x)` until `due(x, 6)`, one blocked by `hold(x)` and one by `freeze()`. The clock ticks from 1 to 8, and then the hold is dropped. Five questions. | Both blocks are named, at that node and one hop away. |

**One find.** In the second story, `why-not` also names the last tick, `clock(8)`, and its cure is to put `clock(5)`. That cure works, but docs/causes.md calls ticks routine,
and says that the cause is what was in the way at the deadline. The rules were:

```
rule a: start(J) :- ready(J), due(J, At), clock(Now), Now < At, not hold(J).
rule b: start(J) :- force(J), due(J, At), clock(Now), Now < At, not freeze().
```
