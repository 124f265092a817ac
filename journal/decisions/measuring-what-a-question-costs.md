# Measuring what a question costs

**Problem.** `lab bench incident` takes two minutes to plant, needs a live cluster, and its figures move by a factor of two on a shared machine.
No change to the checker could be given its own gain that way. It also printed no cost for the client or the nodes.

## Options

| option | for | against |
|---|---|---|
| Time saved answers with `inquest check` | Exists. | Only the client's side, and a proof lacks the pages that a changed checker reads. |
| Plant in the simulator | No processes. | Its load and liars are not the benchmark's, so it would flatter or mislead in unknown ways. |
| **Ask a stopped cluster's folders in one process** (`lab bench cost`) | The same logs, questions and judge. Bytes and requests repeat exactly, and CPU within about 10%. | No sockets, stalls or known lies. A change of format needs a new recording. |

## What it showed first

Thirty questions each, at `80eb6ea1`, with a shared cache. No answer was wrong.

| fleet | gateway CPU, mean and most | client | nodes | proof | partial | `LIMIT` |
|---|---|---|---|---|---|---|
| 64 nodes, 500 events a second, 3 liars | 263 ms, 1.2 s | 166 ms | 73 ms | 3.4 MB | 30% | 60% |
| 300 nodes, 100 events a second, 15 liars | 7.1 s, 23 s | 2.3 s | 514 ms | 15 MB | 47% | 60% |

Earlier profiles of 300 nodes had 2.6 s. Here the most frequent question, `why` after a withdrawal, took 12 to 23 s and read 270 logs. Liars kept the dead
route alive for ten seconds, so the hunt was long and its trail passed false steps. Benchmarks without liars miss the case that decides the p99.

## The two variants

`--overlaps` drops the exclusions of routes over flapping links and across two failures. A flap is no right answer: the planted cause must still be found. On 48 nodes, 18 of 60 questions were of that kind.

`--hot` asks about the load's four hottest prefixes. The load does not say when it withdrew one, so the judge only demands the origin's input as a cause. A
why-not needs a node that lacks the route for a whole window, so each prefix is filtered out of a region. My first version let the windows of `why` take in those
filters, and called right answers wrong: the filter really was the difference between the window's ends. Moving the window was not enough, since a burst that
never pauses reaches back to the filters. So `why` is asked only where they did not move the route.

The variant found a real wrong answer at once. A route was gone because of a withdrawal, the origin had announced it again, and that news was still on its way. Trials called the
withdrawal undone, and named only an older filter. A cause now stays if its undoing had got no further than a message that was not taken.
