# Review of the judges that changed after 3682a922

By somebody who wrote none of the changes. The verdicts are model-labelled, and come from reading unless a seed is given. The authors' own lists of changes were the guide,
and some of the code had not landed yet. Each weaker place was reported to its author, and [has been mended](#the-mends-at-a59c6cc9).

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

## The mends, at a59c6cc9

This and the sections below are by another reviewer, who also wrote none of the code. All eight weaker places were read again.

| where | verdict |
|---|---|
| `seal/tests/plans.rs` | Mended. Both old rows are an expected failure. |
| Seed 97000260 | Mended: `effects_lists_the_end_of_a_count_down.case`. |
| `is_idle` | Mended. The true chain of triggers must have a false record. |
| `decides_an_address` | Mended, by the true log. |
| `verbs/why.rs`, addresses | Mended. Shorter prefixes are left out, and the log fixes a burst's start. |
| `sim/sequences/judge.rs` | Mended. The notaries count among a write's provers. |
| `tap/src/clock.rs` | Mended: `a_pause_is_no_step`. |
| `rotate` | Mended. It draws as before. |

Of the two that were not read, both are fair. Beside a node that is down, `lost_data` is excused only at a node whose loss the operator accepts.
The test in `sim/losses/notaries.rs` drops the witnesses' rows to keep its old scene, and keeps its assertions.

## Five that had no second reader

Bugs were put back in a build of 990317fd.

| where | verdict | now |
|---|---|---|
| `may_be_overwritten` | **An excuse.** It went by the loss that the node had sealed. With `accept-loss` altered to drop every input that it could read, all eight sequences tried still passed. Some excuse is needed: without any, sequence 1616 fails for a limit of the manual. | The operator must have accepted the loss while no running keeper had the write, or while that was under a former key. Two of the eight then catch the bug, and are in `an_accepted_loss_keeps_the_writes_that_a_running_keeper_has`. |
| Sequence 936 in place of 1256 | **A changed seed, which guarded nothing.** It passes even if no witness gets any row. Sequence 1256 had stayed as an expected failure, and has since been fixed. | The test of 1256 fails without that fix, and runs 936 too. The test of 936 alone is gone. |
| Damaged lines | **An excuse.** The parser said whether a line had `since`. | The line itself gives the feed, both times and the sequence. A parser that drops `since` fails. |
| `has_left_unsealed` | **Too wide.** A partition counted as an outage of every node. `status` can only narrow it, or lengthen it by up to 20 s. | The fault must have hit the node, or left it no quorum. `test_timeline.py` fails on the old judge. |
| "names no cure" | Fair in kind, since the model must confirm the cure. But **too wide**, by reading: an absence that named a wrong number passed, here and as no bystander. | Another number counts only where the absence leaves it open. No doctored answer shows this. |

The stricter `may_be_overwritten` ran on 300 sequences that begin with the loss of a whole log (510000 to 510299). Four failed, as they do under the old judge:
`510153 wipe-keepers:9 restore-one:1 rebuild:9`, `510170 wipe-keepers:5 accept-loss:5 restore-one:6 quarantine:5`,
`510006 wipe-keepers:8 quarantine:8 restore-one:9` and `510147 wipe-keepers:6 restore-one:6 retire:6`.

## What remains of the 25 places that 0.4.0 weakened

| place | state |
|---|---|
| Founders that sealed alone | **Still weaker.** The test demands the halt, and no expected failure demands that the fleet go on. |
| Random rules: `effects` | **Still weaker.** A second run of the product's engine can acquit a key that the rules link to the change. |
| Four demands of the simulator | [Still unproven](review-of-weakened-judges.md#the-simulator): no run has shown them to catch their bugs. |
| The time to a spare | No check of a real run bounds it. |
| `no_run_of_mishaps…` | Fair now. It recovers only if a quorum was restored. |
| `replace_the_past` | Fair now. Askers must be told within 2 s, and the 45 s are for the writes to return. |

## Changes since a59c6cc9

Each diff of an existing test or judge was read, some before they landed. Nothing was run for this table.

| where | verdict |
|---|---|
| Older answers need not pass offline (89b5b21d) | Weaker: the report's own `lacks_newer_checks` was the excuse. Its author took it back. |
| `sim/world.rs`: an auditor's spins | A raised limit, and fair. It grows by the blocks on the disk, up to 4,000. |
| `no_false_green.rs`: a link that came back | At first any session of a link that was ever reset counted. Now the receiver's log must have it right after a reset. |
| The same, and `verified_is_connected`: the first end of a flap | Fair. Other judges hold a burst's `before` and `after` against its changes. |
| `sim/recovery.rs`, `sequences/operator.rs`: `--backup now` after a refusal | At first one of them gave it after any such refusal. Now both do only if under a quorum was restored, as the manual says. |
| `seal/tests/plans.rs`: "the operator says which" | Accepts more: that row needs `--restarted` too. The old row stays, exact, with one more doubt. |
| `docs/failures.md`: who has no gap after `recover` | **A weaker promise** again: a node that "ran through the restore". The expected failure of the old one stays. |
| `routing_converges`: 12 s more | A raised limit. At first it followed any outage. Now it follows only a pause of that node, for which the manual already gave 12 s. |
| `has_left_unsealed`: a lost quorum | Fair. It goes by the list of faults. |
| `causes_are_the_writes` after a total loss | Fair. It demands another outcome, and rejects the old one. |
| `_earliest_step`: folded causes | Fair, but the answer says what is folded. The clients' one put of that prefix bounds it. |
| `counterfactuals/play.rs`: links are renewed after a pause | A changed workload, and fair. The stage resets no link by itself, so its nodes would have broken the rules. |
| Random-rule seeds 612010228, 25000000395 and 25000000986 | No longer run. Each was fixed, and has an example. |
| `an_owners_newer_disk_that_is_put_back…` | A changed timing: 40 s for 20, in a new test whose refill is now held back. |
| `sim/losses.rs`, `sim/run/verbs.rs`, `verbs/absence.rs`, `verbs/why.rs`, and the expected failures that became ordinary | As strict, or stricter. Two were restaged: a cached lost log now has its loss in the seal, and a left branch has a second test for a block that is wholly gone. |
