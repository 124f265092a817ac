# What fresh simulator seeds found before 0.4.0

The seeds from 7,037,337,344 on ran on `366b3a75`. [The run](../runs/the-known-issues-of-0.3.0.md#checks) has the counts. Each seed below is now a test in `crates/lab/src/sim/seeds.rs`.

## A confirmed write was lost below a gap in the only copy

Seed 7037339264. All disks but one went back to a backup. That one was a spare's, which had missed two blocks, so its copy was in runs. The write was in a run below the last.

**Cause.** A keeper showed the ends of lower runs only if they were of an earlier incarnation than its tail, since the tail vouches for its own. But the owner reads a branch from its end downwards, and stops at
the first gap. `recover` saw only the last run too, which had no snapshot, so it went on from the backup.

| change | what it gives |
|---|---|
| A keeper shows those runs whenever it shows its tail. | The owner takes their writes back. |
| The survey lists up to five of them. | The era goes on from the latest that the owner can use. |
| With `--trust-tail`, the roster notes the end of each run. | That works under a former key too. The seed needed this, since its owner was rotated before it recorded again. |

The runs of one incarnation count as one branch where the plan looks for a second history. Otherwise a run from before the fork would have hidden that.

**Tests.** `a_late_spare_gives_back_the_writes_below_a_gap_in_its_copy` and `a_recovery_goes_on_from_below_a_gap_in_the_only_copy`.

**What is left.** A keeper looks at the eight runs below its last one, and no further.

## A node stayed down for up to 64 s after its witness was back

Seed 7037337985. A starting node doubles its wait for each fetch, since a block may be large and a link slow. A witness that had been down for 80 s was next asked 47 s after its return.

A shorter wait would repeat large replies on slow links. So after three timeouts the node asks that witness for its tail, four times a second. If it answers after 5 s of silence, it gets the fetch again.
The count of timeouts stays, so a liar gains no time by it.

## Three were the simulator's

| seed | what happened | change |
|---|---|---|
| 7037338158 | A confirmed drop was followed by a put of the same key, which a keeper got just before the restore. The put was restored, and changed nothing. The judge took any later write as the last word, but could not see one that changed nothing. | It reads those too. |
| 7037339134, 7037340220 | The only copy that survived had a snapshot, and lacked earlier blocks that no disk had. The manual gives `accept-loss` for that, but neither its steps for a restore nor the simulator's operator did. | Both do. That operator accepts only if the latest copy on a surviving disk had a gap, or there was none. |

[Later sweeps](tracing-the-last-seeds.md) found more.
