# The asking process: threads, memory, hedges and bytes

**Problem.** On 2,400 virtual machines, over half of the asker's samples were in the kernel, and late replies set off requests to all three witnesses.
The gateway received 60 MB a second for answers that counted 20. The goal is 50 questions a second, with 60 ms of CPU for the asker and the gateway together.

**How it was measured.** [A tool](asking-process.patch) serves a stopped fleet of 1,000 nodes over real sockets, to a real gateway and client. Replies take 2 ms and a
log-normal extra, and 3% of the nodes stall or drip. Questions follow the `incident` workload, without the `why-not` of a withdrawal, of which one took a minute.
The build had no link-time optimization, and shared four cores of a busy host. So counts hold, CPU times are too high, and waits say little. Figures are for one question.
Each change left the digests as they were.

## Each change's own gain

| change | before | after |
|---|---|---|
| [A pool polls the questions](#threads): context switches | 271 | 144 |
| [Freed memory is kept for a minute](#memory): page faults; calls that give memory back | 119; 6 | 7; 0 |
| [Commands begin without huge pages](#memory): MB touched by a tiny, a typical and a large question | 99, 208, 280 | 47, 86, 145 |
| [Requests name the cached pages](#bytes): kB of replies | 1,051 | 626, and about 60 more in requests |
| [The cache has each page once](#memory): MB kept; peak after 269 questions | 4.4; 1,522 | 2.0; 854 |
| [Notaries' states without certificates](#bytes): MB a second, and for each cold command, on 2,400 nodes | 3 to 10 (computed) | under 0.01 |
| [A settled window keeps its seal](#sharing): requests; ms of CPU, over the first 66 questions under a seal against the first 266 | 103; 139 | 60; 120 |
| [One hedge, called off if heavy](#hedges): calls for each job on 2,400 nodes, not by itself | 1.27 | 1.07 |

The last but one row is only a bound on the gain, since the tool's logs do not grow.

## Threads

Checks used to run on the async threads until a question had used 100 ms, and then in a pool. A busy asker therefore read its sockets late, took the nodes for slow, and hedged.

| option | result |
|---|---|
| Only the async runtime, with fewer threads | Not built. It has no priorities, and a long verdict holds up the sockets. |
| Futures on the runtime, and every check in the pool | Not built. Each log would cost about six wake-ups. |
| One thread for each question | Not built. A wave of 200 logs would take an estimated 40 ms more. |
| **A pool polls the question's futures, and the runtime only moves bytes** | Chosen. A reply bears the time at which it came, so the asker's own delay is never held against a node. |

The pool wakes a thread only for a backlog, and otherwise one thread looks again after 0.5 ms. Questions that have used under 64 ms go first.
At about four times what the cores could do, a question's CPU rose by a third and its requests by half, and all were answered.

## Memory

On those machines the first touch of 4 kB costs 9 to 16 µs, since the host takes free pages back. So what a question touches is time.

- The allocator gave memory back after a second. Its delay cannot be set at build time, or by safe code, so `serve` and `lab bench` start themselves again with a variable. Another allocator would have changed the nodes too.
- Huge pages make every thread's small heaps resident. Where the host had the memory at hand, a command was about as fast either way, so it now takes them only after 500 ms.
- Each finding kept its own copy of the pages behind it. Now it lists their places.

## Hedges

A trace from the 2,400 nodes had 5,272 jobs, of which 682 asked a second source. In 412 of those the first source won all the same.
Had all duplicates been served, they would have come to 305 MB, against 203 MB that were used. Three things did that:

| cause | change |
|---|---|
| All three witnesses were asked, and their calls ran on after the race was won. | One is asked. Only the first source is heard out, and only after a small reply. |
| A reply of 3 MB takes 300 ms at any node. | A hedge that is late too is called off, if the first source answers a ping. A large reply is not held against its node. |
| One stall of the connection made 216 jobs late together. | No hedge goes out until half of its wave is back. |

A hedge now goes out when a reply is later than nine in ten of its kind, and not after 15 ms and twice the median. The tool has few heavy replies and no stalls, and shows no difference
beyond its noise: 108 requests either way. On the 2,400 nodes, with all changes of that build,
two traces had 7 and 8% more calls than jobs, against 27% before. Their duplicates would have come to 27 and 20% of the used bytes, against 150%.

## Bytes

**The notaries' states.** Each second an asker asks over a third of the notaries whether they have halted. Each reply had up to three excerpts of a seal, with 265 signatures each.
Small fleets hide that. `status` asked the same of every node. A new request leaves the excerpts out.

**Pages that were sent again.** A job stops at the first page that it lacks, so it named only those that it had reached. Over 269 questions, 40% of the bytes were pages that the asker had cached.

| what a request names, over 400 questions | kB of replies | of requests |
|---|---|---|
| The latest 4,096 cached pages of the log | 484 | 74 |
| **Only 1,024 for a job that only confirms** | 471 | 64 |
| For such a job, only the blocks beside a page that it lacks | 516 | 45 |

Those are within the noise of one another, and the second is used, since writing requests took 3.6% of the asker on 2,400 nodes.

## Sharing

**A wrong guess:** that questions in flight repeat one another's checks. [Counters](asking-process-repeats.patch) over 358 questions, at 10 a second under one seal:

| tasks | number | ms |
|---|---|---|
| New | 280 | 51 |
| Stopped at a page that was lacking | 158 | 8.6 |
| Run before, under another window | 3 | 0.2 |
| Run before | 9.5 | 1.8 |

So nothing was built to share work in flight. Most new tasks are confirmations with their own trail's times.

A new seal did empty the cache of findings: after 5, 10, 20 and 40 s, and then each minute. A question now runs under an old seal, and repeats under a recent one only the search for a change after its window.
If it finds more there, the whole question is asked again.

**The first version was wrong,** as a review found. It kept any seal that was 5 s past the window. But checks read a message's receipt and acknowledgement, up to 84 s later.
A warm asker could so have missed a liar for 15 minutes whom a command named. Now only a seal that covers those is kept, so an incident's first minutes gain nothing.

## Overload

At 50 questions a second on 2,400 nodes, the median was 28 s while the client was 38% idle. The gateway's network was probably the limit, and every question queued there in each round trip.
Now at most 512 jobs are at the nodes, the oldest question's first, and no second source is asked for 3 s while others wait for a turn.

The tool had 84 questions come within 11 s, over a link of 2.5 MB a second. That is a twentieth of the real one, so the window was scaled down too. Each row is one run.

| window | p50; slowest, s | kB a question | partial |
|---|---|---|---|
| None | 62; 70 | 2,274 | 70 |
| 48 jobs, and each question's first 16 go first | 60; 64 | 2,102 | 47 |
| 24 jobs, and no second source while it is full | 56; 58 | 1,982 | 20 |
| **The same, but only 8 go first, while the question has got under 64 kB** | 21; 25 | 1,008 | 12 |

The guess that a bound alone would do was wrong. Young questions that go first fetch what older ones are about to cache. In the last row the link is the limit.
But most brief questions still waited for over 10 s there, and with 512 jobs, tried before the last three changes, so narrow a link collapsed all the same. The window does not adapt to the link, and was not measured on the real fleet.

## The relay

A call with a reply of 8 kB costs the gateway 45 µs on eight threads, 40 on two and 35 on one, and a further byte 1.6 ns. That is 3 to 15 ms a question.
One thread was not chosen, since `status` and exports share the runtime, and it would cap the gateway at one core. The earlier 70 to 200 ms were measured at 2 questions a second,
so they held the gateway's idle work, the notaries' states and the duplicates. The relay now copies a reply twice less, and keeps bulk out of the kernel's queue; neither was timed by itself.

## What is left

Of the asker's 120 ms here, tasks take half, the verdict about a third, and this process's own work a tenth. The kernel has 3%. A quarter of the tasks' time decodes pages, most of them cached ones.
The floor for one check is about 30 ms, so the rest has to come from fewer and cheaper tasks, and from tasks that questions have in common.

A cold command still takes about 70 ms of CPU before its question on 1,000 nodes, a third of it for the seal's signatures. To check only the heads that are read would need a way to start again under another seal, and was not built.
