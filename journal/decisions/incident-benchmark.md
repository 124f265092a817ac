# A benchmark that does not fence its incidents in

## Problem

`everyday` filters each withdrawn prefix into a small region, so that its answers stay under 500 vertices. It reported 97%
of causes verified while a plain withdrawal on the same fleet had its cause found in none of 48 questions. The judge also
skipped the vertices of liars, kept most liars out of jobs, and exited 0 on a wrong answer.

## Choices

| question | options | chosen, and why |
|---|---|---|
| The load flaps links, which moves planted routes. | Filter planted prefixes on those links, as `everyday` does. Replay the flaps in the oracle. Do not ask about routes that cross them. | The last. A filter changes what happens, and a route that crosses a flap has two right answers. |
| A cut link or a dead node moves every prefix. | One incident at a time, or all at once. | Two phases. Links and nodes fail first, and the rest follow after routing is quiet. One at a time would take 15 minutes. |
| What does a why-not ask, when the node still has some route? | Only ask when the route is gone. Ask for the old next hop and cost. | The old value. One `stale-belief` liar keeps every withdrawn prefix alive, so in a large fleet no route is ever gone. |
| Which incident is the most popular? | A random rank. Kinds in turn. | In turn. In the first run a job drew the top rank. It has three questions, so half of all questions were about it, and the median answer had 5 vertices. |
| When is a lead owed? | Always behind a liar. When the oracle's paths to that liar are all correct. | The second. Behind two liars, correct logs need not reach the cause. |
| Which records did a liar forge? | Its list of lies, or a set of positions. | The set. The list is capped at 65,536, which a liar fills in seconds at the full rate. |
| Which liars run tasks? | All, or those that pass a trial job. | The trial. Tasks are pinned, so one liar that suppresses sends stops a large job for good. |

A wrong answer makes the p99 infinite, which hides how slow the baseline is. So the wait for any answer is reported too.

## Wrong guesses

- I expected a withdrawal to end the route. With a `stale-belief` liar, every node flips to a path through the liar, and
  only the first change of the burst leads to the origin.
- A why-not by address was judged wrong when it said "it did happen". It was right: a liar had announced a /6 over it.
- I expected the load to be at its rate by the time that questions began. On one seed it was 35 to 45% over for minutes,
  while the pace recovered from the incidents. The recorded rate is therefore given with every figure.
