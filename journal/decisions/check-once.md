# An answer is checked once

**Problem.** With `--gateway`, the gateway ran a question and the client checked its proof, so all was done twice. On 2,400 nodes that
took 2.6 s and 2.5 s of CPU. The goal for both is 60 ms, and one check alone takes about 30.

## Options

| option | result |
|---|---|
| The gateway passes confirmations on unopened, and still runs the trail | Not built. The verdict is most of the work, and both ends would still reach it. |
| A route for each wave: the client posts its requests, and gets all replies | Not built. Hedging, pings and cancelling would all be written again, and a wave would wait for its slowest node. |
| A tunnel of TLS connections from the client to the nodes | Not built. The client needs a key and hundreds of handshakes, and the gateway cannot tell a read from a write. |
| **A second transport under `Client`**: one upgraded HTTP connection that carries calls | Chosen. The client runs the ordinary asker, so seals, notes, lies and hedges need no code of their own. |

The gateway reads the first bytes of a request for pages, and nothing of its reply. It adds what a new client cannot know: which
nodes are silent or stall, its fresh seal, and the notaries' lists of liars for half a second.

A client chooses by the round trip to the gateway. A question takes about twelve, so at 5 ms they cost as much as a second check.
A loopback address proves nothing, since it may be `ssh -L`.

**What a gateway gains by lying.** A relayed reply is not authenticated as the node's. Pages hang from the seal, and evidence is signed,
so those can only be withheld. Counts are unsigned, and a false one would blame a correct node. So `changes` stays on the gateway's route, as do
`present` and `leads`. The client now proves the leading counts itself; before, they were all `self_reported`.

## Gains

40 nodes with 4 liars, gateway and client all on three cores of a busy host. `incident` at 10 a second, 120 questions, three seeds, alternately.
The proofs came through a proxy that drops `Upgrade`.

| | gateway, ms of CPU | client | both | p50, ms | p99 |
|---|---|---|---|---|---|
| proof | 46, 54, 56 | 35, 41, 38 | 81, 94, 94 | 125, 136, 154 | 569, 1,204, 2,046 |
| relay | 4.3, 4.2, 4.3 | 35, 45, 47 | 40, 49, 51 | 65, 208, 60 | 275, 2,789, 427 |

The CPU times repeat, and the waits do not. In the slowest questions of later runs, three quarters of the wait were tries at the verdict.

| smaller change | gain by itself |
|---|---|
| Huge pages for askers | A cold `why` over 40 logs: 6,400 page faults to 2,200, and 148 ms of CPU to 130. Nodes still refuse them. |
| Evidence against known liars is fetched beside the logs | It saves a new client a round trip and a second verdict where a liar is shown. Not timed. |
| A plain `why` or `why-not` is large only from 6,000 tasks | On 300 nodes, one question of 100 had a wave of over 600, and so lost its priority and its hedges. |
| A relayed client does not ping the whole fleet | Up to 1,200 relayed pings a second on 2,400 overloaded nodes (computed). |

On 2,400 overloaded nodes, before the last of these, two runs give the relaying gateway about 0.2 cores at rest and 70 ms a question.
That is far over the estimate of 10 to 20 ms, and was not profiled. On 48 nodes a reply costs it about 0.1 ms, nearly all in sockets and wake-ups.

## Findings stay tied to a seal

The plan was to tie them to blocks, so that a new seal each second would not empty the cache. **The guess behind it was wrong.**
[Counters](check-once.patch) on 600 written nodes, over 100 questions under one seal:

| | ms a question |
|---|---|
| all | 507 |
| tries at the verdict | 352 |
| tasks | 125 |
| of those, tasks that had been run before | 0.1 |

A question that needed no request at all still took up to 1.3 s. So the work went into the verdict.

A cache does matter. On 300 nodes, after that work and without the notes, the mean is 128 ms at the asker and 76 at the nodes over 50 questions, and 69 and 25 over 500.
But an asker already keeps a seal for as long as the window had been over when it came, up to a minute. Only the first 5 s after a window share nothing but pages.

| way to share across seals | why not |
|---|---|
| Take the old finding as it is | Its pages hang from the old head, so the answer could not be saved. Some 40 places read the head's end, and each would need a proof that it cannot matter. |
| Add a lookup that shows the new head to extend the old | It still takes a request to each log, and so every round trip. A lookup under the new head may read other pages. |
| Leave the window out of a finding's basis | Confirmations do already, and they are most of the tasks. The others read the lookback's cutoff. |
| Keep a seal for as long as the asked key has no newer change | Sound, and the one to build if long runs show the minute's limit. It does nothing for the first question, which sets the p99. |

## The queries have their own version

A node refused any request from another `CHECKER`, and was then asked for whole blocks. Now it refuses only another `QUERIES`, which is raised when the
bytes of a task change. Its reply names its checker. If that is another one, and the reply takes the job no further, the asker fetches the blocks of just the pages that it lacks.
A version for each kind of query would need a table that somebody must remember to raise, and forgetting it would make a gap.
No test pins the bytes of the tasks yet.

## A command that aborted

A command without a quorum died of `SIGABRT` after its error, about once in 6,400. It did not happen in 2,112 further tries, so the cause is not proven. There were two candidates: the runtime was shut
down under work that still used its timers, and the TLS library's exit handler ran under threads in a handshake. A command now does neither, and ends with `_exit`.

## Not mended

A gateway without a token still answers a proxy of its own user that forks for each connection. `sshd` looks just the same, and the manual allows `ssh -L`.
A token by default would break every script that calls a local gateway.
