# Benchmarks that know the right answer

The headline figure is the wait for a correct answer, so a benchmark has to know what correct is while the fleet churns and
some of it lies.

## Exact expectations under churn

Link flaps move routes at times that no oracle can predict to the tick. I weighed replaying the flap schedule in the oracle
(ambiguous while routes converge), and accepting any verified input as the cause (which checks almost nothing). Instead the
load flaps only a few chosen links, and each planted prefix is filtered on those links at both ends. The load stays whole,
and Dijkstra's algorithm is exact for the planted prefixes.

## Everyday questions of the right size

A flip is planted as a second origin, and a disappearance as a real withdrawal. The target says "up to 500 vertices", and
it took three tries to get there.

| disappearance | answers | why it was dropped |
|---|---|---|
| The whole fleet chases the withdrawal. It is still there as `--unbounded`. | Median 317 on 20 nodes, up to 2,000 on 64 and 11,570 on 512. | Far harder than the target, and more so in a larger fleet. |
| A filter one or two hops away (`--small`), or none at all (`--no-disappearances`). | A few dozen. | Far easier. |
| Filters keep the prefix within a region (`cf19668`). | With the other two kinds: median 37, p90 291 and largest 445 on 64 nodes; 43, 300 and 472 on 150. | |

I considered asking first and keeping the questions whose answers were small enough. That warms the nodes, and lets the
product choose its own test. So a region is sized by its links. A throwaway model of path-vector routing showed that their
number predicts the answer whatever the fleet: with 60 links the largest answers had 437, 455 and 446 vertices in fleets of
64, 300 and 2,400. A region has to grow towards the node with the most links into it, or in a large fleet it is a tree.

Why-nots were the same 32 small questions over and over, about causes planted within one second, so a warm asker soon had
every page. They now cover regions of up to 500 vertices. There are 501 prefixes where there were 48, planted over 20 s.
Drawing every question by Zipf would have made about half of them repeats (my estimate), and the median a cache hit. So
only one in ten is.

## Right answers that were judged wrong

Four sets of wrong answers went unexplained for a while, because the benchmark printed five and kept none. Three were the
benchmark's own fault. It believed the oracle about what had happened, and the oracle knows nothing of liars or outages.

| what was seen | cause | how it was shown |
|---|---|---|
| At least five answers about one flip, on 300 idle nodes. | A `false-input` liar originates the first four prefixes that it sees. With no load those are planted ones, and nodes near the liar never flip. No liar is on the oracle's path, so "no flip" was judged wrong. | 30 nodes with that one liar: 8 wrong of 300, with the same complaint. Four other kinds of liar gave none. The output of the original run is gone, so the match is by symptom. |
| 4 of 12 answers in the fleet. | These were all four disappearances, and each answer said, complete, that the route never went. I had guessed a slow chase. But one `stale-belief` liar keeps a withdrawn route alive for good, and a `withhold-acks` liar for 18 s, against a window of 16 s. The fleet had six of each. | 12 nodes with a `stale-belief` liar: 3 wrong of 50, with the same complaint. It is now a test. |
| About 10% in three fleet runs. | A node that missed the first poll counted as down, and a write to such a node could fail in silence. Its filter was never given, and the route did arrive. | The printed answers verify that no filter stood at that node. With 4 of 60 nodes away during the filters, 27% of the planted changes do not happen. |
| 27 questions with no answer in 120 s, while the asker grew to 18 GB. | Not established. 27 is about the 31 questions that one prefix got, and 18 GB is about 27 walks over the whole fleet. A why-not is one if a filter is missing and the prefix has not spread. | Not reproduced, with nodes paused or killed during the planting. The asker has since been given a bound on memory, and all 14,989 questions of the next fleet run were answered. It may also have been plain saturation: that run's median was 3.3 s, and a saturated asker has since kept some everyday questions for 66 s. |

I could have excused "no change" wherever some liar might be to blame. That would count a trivial answer as a fast one,
and excuse a real miss. Instead each node says what its engine holds, by a path that owes nothing to the log or the asker,
and a case is dropped only if the change did not happen and a liar or an outage is on the true or the real path. The
verdicts did not change. With 22 liars among 150 nodes, 1.4% of the cases were dropped and none of 1,000 answers was wrong.

That rule missed a case, which showed on 320 nodes as one or two routes in 2,000 that never agreed with the oracle. A liar
that offers cost 0 can draw a node onto a path through its own neighbour. That neighbour is then offered nothing, and has no
liar on either of its paths. So the nodes on the true path are now read as well.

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
