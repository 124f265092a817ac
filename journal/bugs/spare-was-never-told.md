# A spare that was never told got its abandoned branch sealed

**How it showed.** The developer who made owners [disown a branch](disowned-branch-was-sealed.md) dropped that message in the simulator. After a second restore, with the owner gone and its
witness retired while away, the spare's branch took the row, and the witness's confirmed writes could not be sealed.

**Cause.** Only the owner could tell a keeper that its tail was abandoned. It may be dead, or cut off from that keeper, before the keeper returns.

**Fix.** The keeper also looks at each seal that it fetches. If the row is of another incarnation and ends later, there are two cases.

| the row is | what shows that the tail is abandoned |
|---|---|
| no longer than the copy | That alone. |
| longer | The row's holders give the head of the copy's length, with the proof that the row extends it. It is another head. |

A holder's bare word would not do: one liar could keep the last copy of a correct node's log waiting for a witness that is gone.

**Tests.** `so_does_one_whose_keeper_was_never_told_so`, `so_does_one_that_looks_like_a_prefix_of_the_sealed_log` and `a_true_prefix_is_not_taken_for_an_abandoned_branch` in `crates/lab/src/sim/losses/remnants.rs`.

**Cost.** Such a keeper asks three holders every 5 s until one answers, and again after each restart of the owner. If the retired witness never returns, the abandoned branch stays on the spare's disk
and the row stays a gap, although the owner may never have logged those writes again.

## What no design can tell

The spare is down from before the first restore until after the second. Take two runs.

1. The fleet is restored. The owner confirms writes on a new branch, which witness W holds. W goes down, the owner is gone, the others are restored from the same backup again, and W is retired. W returns a day later.
2. The fleet is restored once, at the later time. The owner is gone, and W is retired and never returns.

When the spare starts, every running node has the same disk and roster in both. In the second run the spare has the last copy of confirmed writes, so it must get them sealed. It then does so in the first too,
and a sealed row cannot be replaced without changing complete answers. The same holds if the spare ran in between, but the row was longer and none of its holders answered: then the second run is one in which the copy is a prefix.
