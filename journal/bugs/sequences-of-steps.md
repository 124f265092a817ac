# Sequences of steps

**The problem.** Nineteen cases lost confirmed writes on real processes, and random faults had found none. Each needs a few particular steps in order, and the simulator's
operator knew which tails to trust and which losses to accept.

**The design.** `sim/sequences` has 24 steps, and runs short sequences exhaustively and long ones by seed. A failing one is cut down to the steps that it needs.

| question | choice | why not the other |
|---|---|---|
| Whose writes? | Every node's, after each step | With one owner, a step needs a variant for each role of its node. |
| Who has a write? | Each disk is searched for its block before and after each fault. Only a fault that takes the last copy excuses it. | A search at the end would excuse nodes that delete copies, and disks that were replaced by the manual. |
| What is an answer? | `get` through the production walk, at the write's time and now | The sealed records do not show a gap that is missing, or says `retry`. |
| `--trust-tail`? | It is tried only after a failure, to name its kind. The run still fails. | An operator who trusts every tail hides what the defaults lose. |

**Wrong guesses.** The first damage step flipped a block's first page wherever its bytes occurred. Such a page can be so short that it occurs in unrelated files.
The first operator looked only at `/ready`, which gives 200 at a node that confirms nothing for a damaged block. It now reads `OVERDUE` too, and restarts that node as the manual says.

## What it found

It first ran after [the owed blocks](../../crates/proto/src/copies/wholeness.rs) had been defined, so it was not seen to find the cases of refills and readiness.

| sequence | broke | state |
|---|---|---|
| `wipe-keepers` | `status` lists no loss after `accept-loss` | [fixed](an-accepted-loss-was-only-in-the-log.md) |
| `damage compact` | The gap of a lost log says `retry` | fixed there too |
| `restore-all damage` | A silent loss | not traced. It went with the change that made doubt the default in `recover`, at which time the operator also began to restart damaged nodes. |
| `restore-all recover-forgetting` | A silent loss at a node that is left out of `--restored` | found before that change, and after it too if the backup is a second old. Fixed since, in `recover`. |
| `restore-most rotate`, or `retire` or `rebuild` | A write with a sound copy needs `--trust-tail` | found, and known before |
| `wipe-keepers retire`, `damage retire` | A retired node's lost log says `retry` for good, and is not under `LOST` | new |

Those that are open are `known_issue_` tests. Of all 576 sequences of two steps, 76 failed at first, and 9 once losses were sealed and doubt was the default. So did 11 of the first 150 seeds.
Ten were of these kinds; seed 21 has the same start as those that need `--trust-tail`, and then loses the node's whole log. The 331,776 sequences of four steps would take about 60 core-hours, and have not been run.
