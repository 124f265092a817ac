# Faults that need real machines

## The questions

One machine cannot lose unsynced writes, and has no distance. So:

1. Does every confirmed write survive a true loss of power on many machines at once, under load?
2. Over three sites that are 80 ms apart, with loss and with a site cut off, does the horizon stay within 10 s?
3. What does a rack that dies for good cost, and a rolling upgrade from 0.5.0 under load?

None of these depends on the fleet's size, so 96 nodes on 24 machines of 2 cores will do.

## Method

`6918a969`, with 2,000 events a node a second, and four liars unless a row says otherwise. The machines were virtual, and about half busy. All runs together took 31 core-hours.
Every node had an application that wrote four times a second. An operator wrote and asked from another machine, with no gateway. An outside checker, written from the manual alone, held that record against the promises.

## Results

| run, seed | faults | confirmed writes; lost | horizon, worst | what broke |
|---|---|---|---|---|
| Power, 5803301 | A third of the machines; all; all, twice within 7 s; one. Unsynced writes were dropped. | 88,465; 0. Nor was a write lost that was only logged. | 9.3 s | Nothing. The fleet was back within 2.5 to 11.7 s. |
| Three sites, 5803302 | 80 ms and 0.5% loss between sites. Two sites were cut off in turn, for 40 s each. | 93,743; 0 | **45.8 s** | **Sealing stopped during both cuts.** One `why` stayed partial. |
| The same with no liar, 5803303 | One site was cut off for 40 s. | 43,612; 0 | 3.8 s | Nothing |
| Upgrade and rack, 5803304 | From 0.5.0, a node every 2 s, and then `roster upgrade`. Then three neighbouring machines died for good, and their 12 nodes were retired. | 158,765; 0 | 4.2 s | Nothing. Eleven logs were short of copies after 15 s, one after 45 s, and none after the retirements. |

No correct node was called a liar, and no complete answer changed. The checker also flags 232 exit codes. Each of those answers names only a node that served bad pages and has no vertex, which no longer changes the code.

**Three sites do not survive the loss of one beside a liar.** The committee had 16 notaries, and a seal takes 11. Each cut left exactly 11, of which one or more lied. With no liar, those 11 sealed on.
That follows from the arithmetic, and no timeout mends it. With `n` notaries and `f` liars, a quorum is over `(n + f) / 2`. For two sites to hold a quorum of correct notaries whatever the liars do, `n` must exceed `9f`.
At 2,400 nodes that is 1,081 notaries where there are 397, and the leader's signatures already limit the fleet's size. We did not build that. That bound is for the smallest safe quorum. The product's is `2n/3 + 1`, or 265 of the 397, and not 259 as this report first said. So two sites of three have no vote to spare, or lack one, with no liar and at any size.

**Questions over three sites.** `lab bench incident --qps 10 --seconds 20 --window-s 20` had a p50 of 375 ms and a p99 of 1.8 s, against a goal of 1.5 s, with no wrong answer. The slowest had 20 round trips.

**Slow questions.** After a cut had reset many links, `why` of a prefix that the load churns took 200 to 485 round trips and 24 to 64 s. Two such answers, and three `effects`, ran out of time with gaps that said "too large to follow".
That `effects` was complete, in 34 s, when it was asked again. In mid-upgrade, questions took 1.8 s at the median where they otherwise take 0.25, since nodes of 0.5.0 serve whole blocks.

**Not run:** 2,400 nodes on 1,000 small machines.
