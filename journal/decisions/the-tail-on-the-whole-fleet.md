# The tail on 2,400 nodes

## The questions

A stopped cluster shows what a question computes and reads. It has no sockets, stalls, seals or notaries, and one machine cannot run 2,400 nodes. So:

1. With `why` after a withdrawal left out, where do a gateway's time and CPU go on 2,400 real nodes? What does it cost when idle, and what does a cold command wait for?
2. Once answers read less, what sets the p99 at 50 questions a second?

The smallest cluster for both is 32 machines of 8 cores for the nodes at a low rate, one for the gateway and one for its client.

3. What is the wait at the size that the goal names: 20,000 events a node a second, and 50 questions a second? Pages, hunts and hubs are all larger at that rate.

Recording then takes about 500 cores, and three times that in a burst. So that run needs 240 machines, and four pairs of a gateway and a client.

4. Do packed pages, trials that run once and [a pool of memory](gateway-overload.md) end the collapse at 13 questions a second? It showed only at the full rate on the whole fleet.

That run takes 200 machines, and the same four pairs.

5. That run showed that most questions were asked twice, and the second reply had the whole fleet's notes. Is a busy node's room on the shelf the cause, and what does the cure gain?

Rooms are that small only on the whole fleet, and notes that large only at the full rate. It takes 140 machines, with one pair for each build.
[Questions that were asked twice](relaying-notes.md) answers the last two, and corrects the first two findings below.

## The runs

Each had 120 liars. Machines were virtual, with 8 cores and round trips of 2 ms or more, and differ in speed by up to a factor of 2. A gateway and its client each had their own.
Every line is one run. The three clusters took 36, 65 and 432 core-hours.

| build, fleet | asked | p50, p99 | CPU: gateway, client | wrong | partial |
|---|---|---|---|---|---|
| `69ba1fc1`, 32 machines, 100 events a second | 100 why-nots, 15 a second | 1.2 s, 27 s | 699, 395 ms | 1 | 12% |
| | 123 about filters, 30 a second | 2.5 s, 11 s | 403, 351 ms | 1 | 0 |
| `c8566541`, 60 machines, 100 events a second | 200, 8 a second | 243 ms, 1.7 s | 290, 123 ms | 0 | 13% |
| | 400, 25 a second | 334 ms, 13 s | 519, 241 ms | 2 | 8% |
| | 15 cold commands | 695 ms, 2.1 s | | 0 | 13% |
| `589e8658`, 240 machines, 20,000 events a second | 100, 5 a second | 990 ms, 4.8 s | 588, 240 ms | 0 | 16% |
| | 260, 13 a second, at each of four gateways at once | 6.3 s, 38 s | 724, 231 ms | 0 | 20% |
| | | 3.1 s, 18 s | 575, 221 ms | 0 | 19% |
| | | 7.3 s, 31 s | 623, 241 ms | 0 | 23% |
| | (with a debug log and a profiler) | 15 s, 55 s | 715, 174 ms | 0 | 24% |
| | 20 cold commands | 678 ms, 1.5 s | 774 ms in all | 0 | 20% |

The first two builds had no link-time optimization, and their gateways wrote debug logs.

## The wrong answers

- Two were why-nots whose winning route passed a liar. One gave a standing link as its cause. A like case on 1,000 nodes lacked its lead.
- One was `why` after a withdrawal. A like case on 1,000 nodes was asked at a liar, searched the whole hunt and ended in a gap.
- One was right. The overloaded fleet reset a link after the oracle had read the route, and the answer showed both changes.

I gave the second cluster back before I saw that its two answers were too large to fetch. So I cannot show that the like cases, which are fixed, had the same causes.
They turned up within 800 questions to a stopped cluster of 1,000 nodes. The 30 to 100 that we had been asking of each build were far too few.

## What it says

- **The gateway's CPU sets the wait.** At 600 ms a question, 8 cores hold 13 a second. Near that, a question that is flagged as large starts again and waits for
  memory: 94 times in 307 questions, and half of the slowest tenth's wait. A gateway should refuse sooner.
- **At the full rate a cold command beat a gateway.** It also used about as much CPU as gateway and client together, so the caches gained little. I did not trace why.
  Guesses: 1 GiB holds the pages of few questions, each of which fetches 14 MB cold; and fresh memory is dear, with page faults and copying at 14% in the second run.
- **The tail is trials.** `why` after a filter, and at or beside a liar, takes 10 to 20 tries of 0.3 to 1.7 s, each for a few more tasks.
- **The median is peers.** A `why` reads about 200 logs for 50 vertices. A why-not, which reads one path, took 70 to 220 ms for most kinds.
- An idle gateway uses 0.12 of a core. With 75 nodes on each, the machines were 75 to 82% busy, so that was too small a cluster to time replies.

## Changes from the first run

A cold `why` spent 450 ms on six round trips for notes, after its trail, and 11% of its CPU on a thread for each lookup of a name. It now fetches notes beside the trail,
asks notaries together for what the first one lacked, and looks each host up once. One such command then spent 28 ms on notes, and took 0.6 s in place of 2.2 s. That was another
question on a quieter fleet with a newer checker, so it is not these changes' own gain.

A gateway had hardly ever followed the notes in the background: that waited for its seal to grow stale, which its own refresh prevented. It now does so every 5 s. That was not timed alone.
