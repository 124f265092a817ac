# A spare's abandoned branch took a gone node's row

**How it showed.** Seed 5 of the retired-keeper mix. A spare kept a branch from before one restore. After a second restore, the owner was gone and its only
current witness was retired for being late. The spare's branch was sealed, so the witness could not give back the confirmed writes when it was started.

**Cause.** A spare waits for the owner's witnesses only while they are active, and could not tell an abandoned branch from the last copy.

**Fix.** An owner that is shown a tail which its log lacks says so, and the keeper saves that. A disowned tail is handed to no other keeper. It is not offered while a node that was
among the first six in the line, at or since that tail, is retired.

| option | why not |
|---|---|
| Every spare waits for retired witnesses | The last copy would never be sealed if the witness is gone for good. |
| The spare compares its tail with the sealed row | Once the log is longer than the copy, an abandoned branch looks like a prefix. |
| The owner copies its new branch to the spare | A further whole copy for each spare, and a branch of over 65,536 blocks cannot be set aside. |
| A later branch replaces a rescued row | Complete answers would change. |

**Tests.** `a_branch_that_its_node_has_disowned_waits_for_a_retired_witness` in `crates/lab/src/sim/losses/remnants.rs`. The mixes leave no combination out.

**Cost.** If the retired node never returns, the disowned branch stays on the spare's disk and the row stays a gap. Its writes had been logged again, and all of those copies were lost.
A liar can disown a true tail, to the same effect on its own row.

**What is left.** A spare that did not meet the owner between the two restores was never told. It now [learns from the seal](spare-was-never-told.md).
