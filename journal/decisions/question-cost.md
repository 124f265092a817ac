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
gateway is saturated at 50 a second. [runs/incident.md](../runs/incident.md) has the figures. I tuned on 120 and 300 nodes, where
round trips led. At the full size the number of peers that each step must hear from leads, and nothing here reduces that.

## The second account: most of the cost was guesses

The profile had looked flat, so I stopped reading it by function and read it by *reason*. I kept 50 proofs from 460 nodes at the
full rate, charged each page to the first task that touched it, and compared the tasks that ran with those that the final verdict read.

| a mean question, `efa4dd6` | ran | read by the verdict | KB of pages |
|---|---|---|---|
| `Session`, prefetched for each peer that spoke again in the same block | 208 | 35 | 230 |
| `Recent` and `Senders`, the search for leads | 15 | 0.7 | 222 |
| `Told` | 317 | 261 | 71, all from witnesses |
| `Replay` | 26 | 21 | 364 |
| everything | | | 1,503, from 51 logs |

The search for leads was the surprise. A verdict that lacks a finding marks the vertex unverified for the time being, and the next
stage took that for a break in the trail. It asked every peer of a hub for pages, and followed and confirmed two more trails. Then the
finding came, the vertex passed, and all of it was dropped. No test could see this, since the answer was right. The finder now runs
that search only when the verdict wants nothing else. That costs a real lead a few short round trips.

I had blamed "the number of peers that each step must hear from". That is the floor, about 45 ms at the gateway for 200 peers. It was
not the 200 ms.

| change | effect |
|---|---|
| Leads last, and at most four sessions guessed for one replay (`552e579`) | Sessions run fell to twice those read, and searches for leads to those read. |
| A chunk stays in memory as its fields, and a record is built when it is read (`853f53d`) | Decoding went from 25% of a client's check to 17%. |
| A proof under 8 MB is not compressed (`b58883b`) | 10% of the gateway's CPU, for a quarter more bytes to its client. |
| A client checks attestations in batches of up to 32 logs (`b58883b`) | 34 µs each to 20. Less than I hoped: a third of it is unpacking the points, which no batch shares. |
| Several seals stay in use (`7b656e2`) | A why-not about the last minute no longer takes the shared seal, and all findings, from the other questions. Not measured alone. |

With the same 50 proofs, decoding and batching together took one core from 43 ms to 33. Some of the 43 was my harness, which never freed
a large proof's findings and so paid for fresh memory.

### Hedging was the next third

On 1,200 nodes, with three of twelve machines out of CPU, 880 KB of a mean proof of 2,580 were pages for `Told`. An owner attests that
in 500 bytes. If it is 20 ms late, a witness is asked, and a witness has to prove it with 30 to 100 KB, which the gateway and then the
client must decode. That makes the gateway slower, and so more owners look late. It is probably what turned a busy gateway into a
jammed one at 2,400 nodes.

A witness cannot attest instead: a liar and one witness of its correct peer could then agree on anything.

### Confirming early lost

A wave of confirmations waits for the slowest of 200 replies, and starts only when the trail is found. So I let each step's peers be asked at
once, and held back only second requests (`5693cb5`). On 400 nodes at 1,500 events a second, with the same questions and a new gateway each time:

| | p50, ms | p99, ms | gateway CPU, ms |
|---|---|---|---|
| early | 48, 36 | 278, 303 | 32, 22 |
| after the trail | 46, 37 | 291, 239 | 27, 22 |

The last step's peers still need a wave of their own, and the early ones compete with the trail for the gateway. A third pair (59 against
35) is left out, since its two runs asked different questions and the first had cold nodes.

In those runs the slowest 1% were of two sorts. One reply took 100 to 190 ms, I think in the load's bursts. Or the trail passed two to four
liars, and each cost about ten tries at the verdict: three to five to convict it, and the rest to find and confirm what lay behind it.

### What was left

| idea | why not |
|---|---|
| Send the client only the pages that the final verdict read. | Pages are not tracked by task, since tasks share what they have read. After the fixes a fifth of the steps are unread. |
| Stream the proof, so that the client checks while the gateway walks. | It would hide about 10 ms of a median question, and walks are shared between askers. |
| Evaluate rivals on their senders' attested values, and read no record of them. | The largest part that is left, since each rival's receive is in a 2 KB page of its own. It changes what the rule trusts. |
| Pass a hub that lags by over 500 ms without its peers' pages. | Such a hub makes every peer prove its sends: 5 MB for one question on an overloaded machine. It too changes the rule. |
