# Fewer waves

## The problem

On 2,400 nodes a wave of requests takes about 20 ms, and the slowest 1% of `incident` answers took 49 of them. The floor is three: the root, the trail and its peers.
Each liar on the way adds three more: its senders' news, the record that each piece of news is, and the trail from there.

We printed each finding that a try at the verdict lacked, with its caller, and each request, for the slowest answers of four stopped fleets. The waves had five sources.

| source | why | waves |
|---|---|---|
| A path that was prefetched late, or twice | Only a reply named paths. Where a log's pages had come with an earlier reply, the next log cost a wave to name the way and another to fetch it. Guesses also went out for pages that were at hand, and held their logs up. | 1 or 2 at each turn of a trail |
| A state that is followed upstream | Its path was prefetched for `why`, and not for `why-not`. | 1 for each hop |
| The search behind a liar | It began once the trail to the liar had been confirmed. It then took a wave for the liar's senders, and one for their news. Traces of dead paths held up each round. | 6 or 7 for each liar |
| A link that has run out, or a dead sender | The lookups that settle those were asked for one after another. | 1 to 3 |
| Trials | A node's beliefs, then its sessions, then the resets of those. | 2 at each node |

## The decision

No search has changed, and no check. The try that gives the answer lacks nothing, and all that follows only acts on tries that are lost or on the order of requests.

1. **The asker names paths itself, and guesses only from a log that lacks a page.** A job whose log is the start of a path first runs on the pages at hand. If it lacks one, its request leaves together with the guesses along that path.
2. **A lost try takes the checks that it lacks to pass,** unless they are of a liar's steps. So it sees where a trail will break, and asks for that liar's senders and their news.
3. **Each further trail gets a try before its confirmations,** as the first had. The news behind its liar then shares their wave.
4. **Traces wait for that try,** and go on with the confirmations. No search needs them.
5. **A search that has sought news six times is a chase.** A log that lacks a page then sends its whole part in it, as for `why --last`.
6. **The lookups that mostly follow one another go together:** what a link that has run out had brought, the batches of a sender that has not sealed them, both sides of a dispute, and a node's sessions and resets.
7. **A guess that brought nothing is made again,** up to twice. A late guess is not waited for, and another walk's may still be out. Both had counted as done, so the rest of that path went hop by hop.
   That shows only on a running fleet: 250 starved nodes gave an answer of 81 trips, and none of over 10 once they were stopped and asked the same. That this was the cause is inferred, and `waves.rs` stages both cases.

## What it gained

`lab bench cost --cold --seed 1 --qps 10`. All 1,080 answers are the same as before, apart from their round trips and bytes.

| fleet | questions | mean trips | nine in ten | most |
|---|---|---|---|---|
| 1,000 nodes, `--rate 30 --window-s 20 --seed 7741207` | 300 | 7.3 to 5.3 | 11 to 7 | 18 to 16, and to 12 about routes |
| 200 nodes where a hub lies, `--rate 10 --window-s 30 --seed 3` | 300 | 11.8 to 9.1 | 16 to 13 | 207 to 102 |
| 100 nodes with 10 liars, which no change was tuned on | 200 | 7.1 to 5.4 | 14 to 8 | 17 to 15 |
| 100 nodes, `--rate 300` | 100 | 6.2 to 5.1 | 9 to 7 | 17, about a job |
| 250 real nodes with 20 liars, likewise | 150 | 7.3 to 5.6 | 11 to 8 | 24 to 15 |
| 48 real nodes, of which a third were paused for 20 s, `--hot` | 30 | 11.9 to 10.4 | 20 to 17 | 21 to 17 |

The first fleet's withdrawal behind a liar went from 18 trips to 9. With a shared cache its mean went from 4.7 to 3.5. The gateway then took 62 and 59 ms of CPU, the nodes 39 and 37, and the pages were the same.
Sixty questions took 324 tries, and now take 314.

Each step's own gain is from the second fleet, with that step alone switched off. Steps 1 and 6 were not measured apart.

| without | mean trips | most |
|---|---|---|
| Nothing | 9.09 | 102 |
| Step 2 | 9.33 | 117 |
| Step 3 | 9.59 | 130 |
| Step 4 | 9.38 | 118 |
| Step 5 | 9.34 | 126 |

## Options that lost, and wrong guesses

- **Let the notes name the whole way.** They give the way that correct nodes would have taken, and a liar draws the news off that. Nor did the waves lack names: a message's path gives those. They lacked times, since each lookup's time comes from the record before it.
- **"A node's whole part will hold all that the search asks of it."** It saves a fifth of the trips. To place a time within its block takes a page of records, so each look at a new time lacks a page again.
  From the third search on, parts also tripled the nodes' CPU for an answer of 17 trips. So they begin at the sixth.
- **Take every lacking confirmation to pass, in the kernel.** Not built. Each blank prover would have had to pass that on, or a step could have been verified without its check.
- **"A guess may leave as soon as its log is free."** Confirmations had often left for that log a moment before, and the guess then took a wave of its own. So nothing leaves while a job looks at its pages.

## What is left

- **Three waves for each liar on the way.** Three answers of the second fleet follow one hub's lies back through the whole window, to the limit of 128 false steps: 1,800 vertices, about 100 trips and 4 s of the gateway's CPU.
  No trial accounts for their value, so nothing tells the search that it may end.
- **Causes that trials add** take a wave for their way and one for its peers.
- **A reset's dispute** still takes up to three waves: the sender's word, the receiver's acknowledgement, and the sender's index.
- **Beside silent nodes** little has changed. With `--silence-quarter` on the 250 real nodes, 80 answers are the same, and their trips went from 10.0 to 9.0, and from at most 64 to 53.
  A sender that nobody serves puts each receive in doubt, and those lookups then take two more tries at each trail.
- **The wait was not measured.** At `2d818d05`, `lab bench incident --nodes 1000 --rate 30 --window-s 20 --qps 3` failed on one idle machine of 32 cores, with seeds 7503101, 7503202, 7503303 and 7503404.
  Each time a planted write was not sealed within 10 s, before any question. No earlier build was run beside it, and the cause is not known.
