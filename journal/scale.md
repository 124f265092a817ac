# From one machine to 300

The steps were 64 nodes on 16 machines, 512 on 64, and 2,400 on 300. [docs/scale.md](../docs/scale.md) has the figures.
We expected trouble from the notaries and from connections at the start, and neither gave any: 2,400 processes on 64
machines were up and sealed in 13 s, and a notary took 12% of a core. What broke was elsewhere.

## Spare witnesses fed on themselves

On the second seed at 64 nodes, the rate halved, 52 nodes were overdue, and an event cost 985 bytes of disk instead of 61.
One node held a piece of nearly every log. A witness that was late by 1.2 s stopped counting, the owner doubled its search
every 250 ms, and it enlisted everyone who answered. Each of those fetched and audited the log, and so was late for others.

An owner now enlists six at most, widens the search by 12 at a time, and asks distant candidates less often (`Bound the
search for spare witnesses`). Audits moved to a thread of their own at the same time, so the two were not measured apart.
The same seed then gave 61 bytes and nobody overdue. Audits later got a lower priority too, which was not measured alone.

A spare still fetches a whole log. That took the disk from about 80 to 141 bytes an event during the partition.

The horizon was a good 4.5 s throughout that collapse, because it moves on without overdue nodes. The benchmarks now print
their number beside it.

## Two liars kept routing from converging

512 nodes recorded up to 25 million events a second where 10 were asked, and still about 14 million after two minutes. We
first blamed the filling of prefixes, and then link flaps. `inquest history` and `why` gave the answer: the same routes
flipped again and again, each time through a false-send liar or a false-receipt liar. Both offered every prefix at cost 0,
and each preferred the way through the other.

That is a fault of path-vector routing under such lies, and the recorder carried it. But no load can be held to a rate in
it. Where `--liars` draws two or more of those kinds, they now understate a cost by 1. The fleet then settled at the
asked rate. Such liars also attract fewer routes: the share of `record`'s answers that verified the cause was 52% before and
95% after, on other seeds, so shares from before and after cannot be compared.

## The load started too fast

The first guess at what a withdrawal costs suits 64 nodes. In a large fleet it is chased along longer paths. The pace was
also frozen until the last node had filled, and was reset by `lab rate`. It now starts lower in a large fleet, may fall
during the filling, and survives a change of rate. All nodes fill in the same time. At 2,400 nodes the rate was
within 5% of 48 million after two minutes.

## A liar could lead a walk through all of history

At 2,400 nodes four benchmarks ran out of 32 GB. Of 41 flips asked one by one, one did not end in 14 s. Our first guess was
the prefetch for deep chains, which routes never use. A narrower window showed it: a false-cause liar cited a message about
another prefix, and the walk followed it, as authentic but unverified, for 147 of 158 vertices. With six such liars, a
trail like that can meet the next.

A step that does not follow from its causes now has none. The same question then took 0.8 s and gave 11 vertices. Of four
later runs at 50 questions a second, three finished in 23 s. The fourth left 27 questions unanswered, which is not explained.

That version broke the test that a framed event is shown as unverified. So a question about the false step itself still
shows what it cites, as far as the next false step. This last change has not run on the fleet.

## Everyday questions are not small in a large fleet

A disappearance is explained by the whole chase after the withdrawal: about 900 vertices at 64 nodes, and up to 11,570 and
118 MB at 512. A why-not whose window starts before the announcement can take in the fleet: 43,609 vertices and 459 MB at
2,400 nodes. Ten mixed questions a second swamped the asker at 512 nodes, and the median of all of them was 14 s.

This was not removed. `--no-disappearances` avoids both, so as to time questions of the size that the target names.

## Smaller things

| symptom | cause | change |
|---|---|---|
| The asker overflowed its stack at 512 nodes. | A thread that waited in a parallel loop took on other questions. | The pool gets no more work than it has threads. |
| `lab start` failed after a power cut. | `lab.json` was never synced, and came back empty. | It is synced. |
| `record` counted a confirmed write as lost. | The node dated it 39 ms before the window that the benchmark's clock gave. | The window starts a second earlier. |
| All 90 answers of one `wide` run were wrong. | The coordinator's log ran at least 645 ms ahead of the asker's clock. | The window ends 2 s later. |
| A hub's machine filled 8 GiB in six minutes of overload. | The generator numbers hubs first, and witnesses follow their owner in the roster. | None. The runs renumbered the nodes. |
