# Large answers under the one rule

## Problem

The one rule replays every step and asks each peer that the step could have heard from. Nobody had run it on a large
answer. `wide` took 5 s of CPU at the asker, and a job of 30,000 tasks ended in a permanent gap.

## Method

100 idle nodes with 5 liars ran `lab bench wide` and `deep`, and one prefix was withdrawn. The same four questions were
then put to each release build. Nodes and asker shared four cores of a busy machine, which the idle nodes nearly filled, so
the waits of live questions mean nothing, and round trips vary with the order of replies. Each figure is one run. Every
build gave the same four digests.

| | vertices | before | at `462e673` |
|---|---|---|---|
| `wide`: the asker's CPU | 49,203 | 6.8 s, with saving | 3.3 s |
| its offline check, CPU and wait, nodes stopped | | 4.5 s, 2.5 s | 1.9 s, 0.83 s |
| its round trips and bytes | | 9, 7.9 MB | 9, 7.0 MB |
| `deep`: offline check, CPU and wait | 49,955 | 5.0 s, 3.0 s | 2.4 s, 0.86 s |
| its round trips and bytes | | 19, 15 MB | 18, 17 MB |
| `effects` of the withdrawal: round trips, bytes, CPU | 37,699 | 42, 11.7 MB, 9.7 s | 20 (31 once), 11.6 MB, 8.5 s |
| `why --last` through the chase: round trips | 2,934 | 46 | 44 to 46 |

## What cost most

| what | how much | change |
|---|---|---|
| Where a rule takes messages from anyone, each step put its question to each linked peer | 974,000 lookups for 196 different questions, in the follow-ups and again in each verdict | A question to one set of peers is looked up once. |
| Each round of a dispute built the whole graph | Four builds of 300 to 800 ms for one liar | Only the records that lacked a finding are tried again, in 10 to 20 ms. That graph gives no verdict. |
| Comparing beliefs with their senders' lists | 54,000 for each build, on one thread | All cores do it first. Only a replay with a doubt goes the serial way. |
| A saved chain was checked hop by hop | 2,000 rounds, each with a new view of a log | The proof lists each log's sends and receives, as hints. |
| Evidence was verified in each verdict | 3% | Once, by the task that makes it. |
| Copying and hashing patterns; running the rules twice at a step | Not timed apart | Written by hand; the last result is kept. |

We guessed that evidence was what made later verdicts slow. It was 3%.

## The chase

Forwards, a walk that has taken six round trips prefetches every change under the message's first column, for four times as
long as the effects have lasted so far, and at least 2 s. Without a bound in time, a prefix that churns would bring all of
its later storms.

Backwards, none of these reached 30 round trips. [A later design](large-answers-again.md#the-chase) did.

| option | commit | round trips | MB |
|---|---|---|---|
| Follow the replaced path too, 8 hops at a time. **Kept.** | | 44 to 46 | 6.0 |
| The same with 24 hops, and guesses that lead to guesses. Dropped because it cost small questions 27 MB. | `e38b039` | 33 | 6.6 |
| The asker guesses whole paths from every receive that it reads | `52d6b88` | 42, 43, 47 | 6.3 |
| Fetch the pages of the whole chase, and check only what is needed | `5e32ce5` | 35, 42, 46 | 11 to 12 |

The last two may do better on a fleet with cores to spare. Here the ordinary walk ran on, a trip a hop, while the large
replies were still being made. We did not find out which pages the guesses missed.

## Growth

On 8 nodes, or 4 for the fan-in, at the asker. The first three are from `e38b039`.

| question | vertices | CPU | memory |
|---|---|---|---|
| A job of 7,500 independent tasks, and of 30,000 | 82,502; 330,002 | 4.7 s; 18.5 s | 0.54 GB; 1.9 GB |
| A chain of 5,000 | 99,993 | 8.1 s | 0.69 GB |
| A shuffle of 300 by 300 | 765,174 | 32 s | 3.5 GB |
| A `count` of 200,000 inputs | 200,002 | 1.5 s | 0.56 GB |

The job of 30,000 was partial until the limit on states upstream went from 20,000 to 300,000. The limit on checks in one
log went from 500,000 to 2 million with it, for an estimated 13 a task at the coordinator.

The limit of 262,144 causes for one record stays. Raising it changes what the rules give, so a witness with another limit
would convict a correct node, as would a new replay of an old log. A why-not now names the limit.

## The cause first

A coordinator's log is checked in one piece, so the trail of a large answer is not ready much before the rest. In place of
a verdict on half a walk, a slow `why` also asks `why-late`, which follows triggers alone and needs no new trusted code. For
the job of 30,000 the cause came after about 10 s of 31. It is that late because `done` cites every task, and its state is
checked upstream. The second question competes with the first, so only a terminal and the page ask it.

## What is left

- A node runs every check to learn which pages to send, and the asker then runs it again.
- A replay takes about 20 µs in a job and 80 µs in a storm, where each send to each peer selects the route again.
- The graph is still built twice where there is a dispute.

[The next round](large-answers-again.md) took up the first and the last.

## The effects of a liar under load

On 24 nodes with many resets (104,843 vertices, debug build, 4 shared cores, one run each), the profile was half replays and about 40%
verdict. A timeline of the samples showed the verdict running four times, mostly on one core, for half of the wait. One pass served only
to learn the liar's known lies, which are now fetched first. One account in doubt also made the serial pass compare all of that step's
accounts again; now it compares only that one. The wait went from 17.7 s to 13.7 s and user CPU from 26.4 s to 21.6 s, with the same
digest and statuses. What remains is a replay for each step, and two passes that only find the next round of disputes.
