# 2,400 nodes at a low rate

## The question

One machine of 32 cores holds about 300 nodes under load. A question's cost follows the fleet's size far more than its rate, and notes and trials are the parts that still grow with it. So:
**on 2,400 nodes with 120 liars, does the fleet come up and seal on 256 cores, and what does an incident question then cost and wait for?** The simulator cannot say, since it has no sockets, stalls or caches.

The smallest cluster for that is 32 machines of 8 cores with 75 nodes each, one for the gateway and one for the client.

## The run

Release build of `55c7f089`, with `lab up --nodes 2400 --rate 100 --liars 5 --seed 731904455`. The machines were virtual, with round trips of 3 ms or more, and differ in speed by up to a factor of 2.
It took 35 core-hours. The gateway and the client shared one machine of 8 cores, because only then does the benchmark see the gateway's CPU. So the machine that I had set aside for the gateway stood idle.

**The fleet came up in 31 to 35 s**, with every link sealed. The horizon's p99 was 5.2 and 4.8 s. The load overshot the 100 events a second that were asked, since one withdrawal sets off a long hunt at this size.

| `lab bench incident` | 1 a second | 2 a second |
|---|---|---|
| Questions; wrong | 30; 0 | 100; 0 |
| Events a node a second | 612 | 231 |
| **Wait: p50, p99** | **2.0 s, 20 s** | **2.3 s, 32 s** |
| CPU for a question: gateway, client, nodes | 3.0, 1.5, 2.3 s | 1.9, 1.2, 1.4 s |
| Verified + lead; partial; `LIMIT` | 90 + 10%; 13%; 0 | 100%; 10%; 0 |
| Vertices: median, most | 92, 980 | 60, 1,231 |
| Logs | 242, 1,605 | 187, 1,542 |
| Bytes fetched | 3.2, 79 MB | 5.0, 92 MB |
| Round trips | 13, 52 | 12, 72 |
| Median wait of `why` after a withdrawal | 7.5 s | 17 s |
| Of `why-not` after one | 0.7 s | 3.2 s |
| Of `why` after an eviction | 119 ms | 85 ms |

The target is 250 ms at 50 a second. I did not try that rate: 8 cores were 80% busy at 2 a second. 0.2.0 was much faster at this size (a p99 of 1.1 s at 10 a second), and checked less.

## What it says

- **An answer still shows and reads too much.** I saved no answer of this run, but on 300 nodes `why` after a withdrawal shows the last change's trail too, which runs through the hunt and its liars.
  Each node on it is then confronted with all its peers, and hubs have 64. It is a quarter of the questions, and by far the slowest.
- **The profile is flat.** Of the asker's busy time, page faults and other kernel work were about a quarter, allocation 7%, the page cache 4%, and the model's two hottest functions 1%. No local fix gives a factor of 100.
- **Trials and notes are not the bottleneck any more.** No answer had a `LIMIT` line.

So the next steps, in order: show the first trail of a burst and fold the rest of the hunt unread; confront only the peers that the model says could have changed a step;
share a trail's checked steps between questions, at the client too; and file records by key, so that a log costs kilobytes.
