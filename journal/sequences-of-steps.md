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
