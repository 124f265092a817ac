# What an incident question costs, and what was removed

Figures are from 300 nodes at the full rate on 30 machines of 6 cores, with 15 liars, unless they say otherwise. Each is
one run, and seeds differ between runs.

## The account

The first run, at 30 questions a second through a gateway, had a p50 of 170 ms and a p99 of 1.3 s. I logged every request
of 21 questions, and profiled the gateway and its client.

| part | measured | what it has to cost |
|---|---|---|
| A round trip with no work in it | 5.9 ms at the median, 20 ms at p99 | 2 ms of network. The rest is waiting for a core on a busy machine. |
| A hop of the trail | 9 ms, 21 ms at p90, and 30 to 100 KB | One trip for the whole trail, if its nodes are known. |
| Hops in a row | 9 trips at the median, 40 to 57 behind liars | |
| Confirmations | 97 logs for 30 vertices, in one to five waves of 25 to 55 ms | One wave. |
| The client's check | About 75 ms: it walked the proof hop by hop, and built the verdict once for each wave | The work of one log, since logs are independent. |
| The gateway's CPU | 80 ms | |
| of both processes' CPU: replays 22%, signatures 12%, verdicts 10%, decoding pages 8%, system calls 13%, page faults 5% | | |

So the wait was round trips first, and then the client. Signatures, which I had expected to lead, came fourth.

## What was built

| change | effect |
|---|---|
| The gateway sends the tasks that it ran as hints, so its client checks all logs at once. | The client's part of the median fell from about 75 ms to about 25. |
| A node that serves a receive names the sends along the path in it, and in the message that it replaced. They are all fetched in the next trip. | A cold question of one trail takes 3 to 7 trips. |
| Confirmations always wait until the trail is found. | Each peer signs once. |
| Questions about the past share a seal, and so share attestations, top pages and findings. | 3 trips at the median. The gateway's CPU on 120 idle nodes was 19 ms a question at 50 a second; before findings were kept it was 32 to 38 at 20 a second, with some much larger questions in the mix. |

Prefetching went wrong at first (`4a6704b`). A reply to a guess named further hops, and each hop of a dead path of 24 nodes
named two more paths. One question moved 27 MB for a proof of 2.5, and waited 294 ms for a witness to serve a wrong guess.
On idle nodes the pages were too small to show it. Now a guess leads to no others, covers 8 hops, and is not hedged.

## Not built

| idea | why not |
|---|---|
| A gateway that does not verify for a client that does. | It must run the queries to learn which pages are needed. What it could skip is signatures, 4% of its CPU now. |
| Checking signatures in batches. | They are 15% of the client's CPU, on all cores at once. Half of that is not where the wait is. |
| Passing a request from node to node. | It halves a hop, where prefetching removes it. |
| A cache of whole answers. | Evidence changes statuses. Findings give most of the gain. |

## Silence

A fixed wait cannot tell a node that is computing from one that is gone: 6 s was too short for the first and too long for
the second. A ping that the network thread answers can. One silent node makes the asker ping all, so a quarter of the fleet
is found in one second, and not one wave after another. Silence counts only while most nodes answer, so an overloaded
asker gives up on nobody.

My first rule for "the fleet is overloaded, keep waiting" was more than three late nodes. One node and its three witnesses
then held a question for 32 s. It is eight now.

## Large questions

They used to wait for a place while holding their memory, on threads that a busy machine never ran. Now a question that
outgrows its class and finds no free slot drops everything and starts again later. That wastes at most the work of the
class below, and a waiting question holds nothing.

## It was not enough

At 300 nodes the p99 came down to 0.3 to 1.3 s. At 2,400 a question reads twice as many logs, questions share less, and the
gateway is saturated at 50 a second. [runs/incident.md](runs/incident.md) has the figures. I tuned on 120 and 300 nodes, where
round trips led. At the full size the number of peers that each step must hear from leads, and nothing here reduces that.
