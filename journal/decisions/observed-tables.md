# Observed tables

## The problem

A trial on real FRR, GoBGP and BIRD gave the daemons' acts to the nodes as choices, with signed messages between routers. It traced quiet incidents, and gave
complete but wrong answers to the rest: `history` kept 20 to 31 of 80 changes, loading 5,000 prefixes marked honest routers 17,000 times, a forged path left no
trace, and a dead tap looked healthy. All four come from one thing: a node judged each fact as it came, in the order in which it came.

## The design

Log everything, and judge it when somebody asks. The choices, with what was weighed against each:

| choice | in place of | why |
|---|---|---|
| An observation is a plain input, with its own time in its note. | A new kind of record | The log, the witnesses' replay, restores and snapshots needed no change, and no format did. It costs 14 bytes a record before compression. A hidden column could not date a drop. |
| No Inquest message between routers. The verifier matches `heard` in one sealed log with `sent` in the other. | A signed message for each UPDATE | A sealed log is signed already. Messages merge within a tick, reset when a recorder is down although the routers are fine, and store each route twice more. What is lost: a node that hides a send is not convicted. But the real UPDATE is unsigned, so a message would not have convicted it either. |
| A lease is a tuple at the head of each batch, `(since, until, sequence)`. | A timer in the node | One tuple says where the log has got to in the feed's time, which times are holes, and where the feed should resume. An answer is then a function of sealed records, however late they came. |
| The verifier runs `explain` rules. | The node links as it logs | The cause may not have been seen yet, or be in another log. And a better rule explains the past too. |
| No `rule` reads an observed table. | Deriving from observations | A derived tuple is dated by the log, and its answers know nothing of leases. So `get` would again show a withdrawn route under a dead feed. |

Only a small hook is in the rest of the verifier: one branch in `verdict::reach`, one kind of vertex and one query.

## Which change is the trigger

The first rule was "the nearest in time, in either order", with a fallback that let any change of a heard path set off the best path. All thirteen staged tests
passed, and so did the demo. On a loaded machine two real incidents then went wrong: FRR told the tap of a best path 230 ms after it had told its peers, and
by then the withdrawal had gone round a ring of four routers and come back. The echo was taken for the cause, and the trail ended at the wrong router.

| change | what it mended |
|---|---|
| `in order`: on one wire, a heard path always precedes the best path. | Echoes that are seen after the best path. Found on paper. |
| The fallback is gone, but for withdrawals of paths that the tap never saw. | Both failures above. A flip by MED among unchanged paths is now `UNSEEN`. |
| Each step of a trail dates the next on its node, and a trail that comes round dates that step again. | An echo that ends the old best path, after a change of local-pref. `the_echo_of_a_change_is_not_its_cause_although_it_is_seen_first` stages it. |
| A session that closes here may be seen after the best path, and an offer that stood at the key's previous change is no trigger 5 s later. | One of three loaded runs blamed a cut link on an announcement 32 s old. The kernel had shown the closed socket 1 ms after the router's UPDATE. |

Times are not carried from one node to the next, since their clocks differ.

A tuple that goes within 250 ms of a change at its own node needs no other node's log. Otherwise a router that dies with its recorder, the plainest incident there is,
would be a gap for ever.

Conditions are explained as of the time at which they were needed, and not of the time at which they arose. That reads one window, and marks an old forged path
as soon as anything rests on it.

## An independent check

Someone who had not written this read it, and followed the manual on running daemons. Each row was a complete answer that was wrong.

| fault | fix | weighed against |
|---|---|---|
| Batches in flight renewed the lease after the node had refused one. The Python `Feed` then leased stale tables until `replace`. | The recorder ends the run. Each write names the one before it, and a refusal logs a lease whose `since` is after its `until`. | Waiting for each reply: one batch a tick. A lease at the tail of its batch: a full node would never reach the drops behind it. |
| The search for a lease probed the end of the log, so a lease that went back gave other answers under other seals. | It probes the ends of blocks, in an order that only the time and the earlier blocks decide, and skips to the next lease where there is none. | A linear search reads a million records behind a feed that is 10 s late. Doubling times make a day's outage hold answers up for another day. The stride is 10 ms times the square of the tries: on paper, an hour's lag takes 100 probes, and 100 s longer. |
| `changes` counted by log time, and had no gaps for feeds. Its check against `history` could then disown a correct node's counts. | Nodes count between the leases, and the verifier lists the gaps (`Subject::Unseen`). | |
| `doubt` rules ran only at the end of a window, so `history` was complete across a blind time. | They run on the whole window. | |
| With clocks further apart than a flap's period, a link took the wrong flap. | `in step` pairs a burst's changes by their order. It counts from the burst's start, so later records change nothing. | TCP offsets in the tuples would be exact, but make each repeat a change and cost 4 bytes that do not compress. |
| Of two edits within 15 s, only the later was named, though FRR applies a route-map after 5 s. | All are named. | A model of the policy |

## What is left

- There are no trials, so a window's net difference is not explained, and `why` names the causes of a burst's first and last change only.
- `effects` reads every node, since a rule says whom a node reads and not who reads it.
