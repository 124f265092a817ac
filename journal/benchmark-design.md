# Benchmarks that know the right answer

The headline figure is the wait for a correct answer, so a benchmark has to know what correct is while the fleet churns and
some of it lies.

## Exact expectations under churn

Link flaps move routes at times that no oracle can predict to the tick. I weighed replaying the flap schedule in the oracle
(ambiguous while routes converge), and accepting any verified input as the cause (which checks almost nothing). Instead the
load flaps only a few chosen links, and each planted prefix is filtered on those links at both ends. The load stays whole,
and Dijkstra's algorithm is exact for the planted prefixes.

A flip is planted as a second origin, and a disappearance as a real withdrawal. A filter next to the asked node would have
been a cheaper way to lose a route, but its cause is one hop away. The withdrawal is chased round the network, which makes
`everyday` harder than its target assumes: on 20 nodes the median answer had 317 vertices and the largest 678, against a
nominal limit of 500.

## Large answers

`wide` and `deep` are task graphs with pinned workers, so their size and shape can be set. I counted 10 vertices for a task
and 9 for a read. The first runs gave 48,267 and 44,738 vertices for an asked 50,000, which fits 8 for a task.

Jobs are planted before the load starts. By estimate, 2,000 hops at a loaded tick of 50 ms would take 100 s.

A `why` follows one change backwards, so no `why` about a route covers a whole withdrawal storm. The storm is asked with
`effects`, and its size follows the topology: 1,334 vertices on 16 nodes.

## Liars

With liars in the fleet the oracle can be wrong, and the answer right. So an answer that lacks the cause still counts if it
names or ends at a node that really lies, and these are reported apart from the share that verified the cause. A gap at a
stonewalling or dead node does not count while its witnesses could have answered. Otherwise giving up early would improve
the p99.

With 4 liars among 24 nodes, far over the 5% that is promised, three early runs on an overloaded machine had 1, 1 and 10
wrong answers in 90, each lacking the planted root cause. The benchmark did not yet print such answers. It does now, and
eight later runs on a newer commit, with the same three seeds and four more, had none. I do not know whether the overload or
a since-fixed bug was the cause.

## A month of history

The protocol has timers of about a second, so 29 unbroken days are out of the simulator's reach. Stretching the roster's
timing would have measured a different system. `old` runs the fleet at its usual timing for a few seconds each day, and
switches it off in between. That makes the history old, but only as long as `--daily-s` says. With 10 nodes and 5 s a day,
old questions took 0.84 times as long as recent ones at the median. That was one run of 30 questions each, and the old
answers were smaller (87 vertices against 120), so it shows little more than that the path works.

## Finding the lab's own processes

A pid file alone can name a stranger after a crash, and `/proc` is not portable. A node holds a lock on its pid file, by
having the locked file as its standard input, so the lock lasts exactly as long as the process. `lab down` signals only the
ids whose files are locked.
