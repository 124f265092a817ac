# Review of the judges that changed after 3682a922

By somebody who wrote none of the changes. The verdicts are model-labelled, and come from reading unless a seed is given. The authors' own lists of changes were the guide,
and some of the code had not landed yet. Each weaker place was reported to its author, and may have been mended since.

## Weaker

| where | what it lets through | smallest edit |
|---|---|---|
| `seal/tests/plans.rs`, and `docs/failures.md` | The promise of no gap for a node that "was not restored" now holds only for one that "ran through the restore". Two rows that demanded no gap assert one. | Keep the promise, list a known issue, and keep both old rows as an expected failure. |
| `counterfactuals/main.rs` | The expected failure of seed 97000260 was deleted. At 8dedc464 that seed still names a bystander. | Pin its shrunk case. |
| `sim/promises/falsehoods/effects.rs`, `is_idle` | The answer excuses itself: it need only call a renewal unverified, and name any liar. | Demand a false record on the renewal's true trail. |
| `no_false_green.rs`, `decides_an_address` | Any earlier record of another prefix counts as connected, however stale. | Demand that it is in the window, or in that key's last burst. |
| `counterfactuals/verbs/why.rs`, addresses | A change of any covering prefix is no bystander, where the manual stops at the one in force. And the answer chooses where its burst begins. | Leave out shorter prefixes, and take the burst's start from the log. |
| `sim/sequences/judge.rs` | A write may need `--trust-tail` once its witnesses lost their disks, even if a notary kept the seal. | Demand that the notaries lost it too. |
| `tap/src/clock.rs` | The new test has no pause, so a pause that passes for a step of the clock goes unnoticed. | Add a reading whose uptime and clock are both 5 s earlier. |
| `tools/history/faults.py`, `rotate` | It skips random draws, so a fixed seed plays other faults afterwards. | Draw as before, and replace only a liar. |

## Fair, or stricter

| where | why |
|---|---|
| `no_silent_gaps.rs`, `is_past_the_end` | It goes by the true log, and only for a question by id at a doubted node. The manual says that such an id can come to name another event. |
| `truth/lawful.rs` | Dropping a choice that does not stand changes nothing, and is the node's own word. An older commitment counts only if the wire really had it. |
| `sim/run.rs`, former notaries | Stricter: only a seal without a correct signer is excused. A second change widened the old exemption, and is needless beside this one. |
| The expected failure of seed 6600000218 | Two other seeds show that bug. The seed returns in an ordinary test with the fix. |
| `sim/recovery.rs` | Stricter: no tail is trusted. |
| `sim/sequences/operator.rs` | It accepts the loss of a retired node's log, and each write that still has a copy is still owed. |
| `proto/tests/copies/holes.rs` | Block 44 now heals, which a new test demands. Block 63 keeps the old scene. |
| `counterfactuals`: resets, choices and cures | The model or the log must show each new ground. `effects` and `why-late` gained demands. Seeds 10000401061, 612180112 and 612230082 hold now. |
| The tap's test of sockets | Stricter. |

Not read: the excuse for `lost_data` beside a down node in `sim/sequences`, `sim/losses/notaries.rs`, and set-up that only moved.
