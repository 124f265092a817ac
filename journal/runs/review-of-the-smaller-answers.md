# A review of the smaller answers

`why` now folds a hunt, `why-not` reads one path, and fewer signatures are checked. Does that let a liar through? The baseline is 4398fc64, from before those changes.

## Drawn liars, before and after

Both builds answered the same 17,718 questions. Each story had 20 nodes, the routing rules, up to two changes, and one of 18 kinds of lie, a pause or no fault.
The later build was e07599c7. A short form is the test `lies/drawn.rs`.

| what | answers |
|---|---|
| A correct node is named, or a forged record is verified | 0 |
| `why-not` is clean, although only the lie keeps the route away | 0 |
| An answer depends on caches, or a partial one verifies what the complete one lacks (tried on a part of the questions) | 0 |
| The liar is named | 4,832 |
| It was named, and the answer is now clean | 56 |
| It is named, and the answer was clean | 11 |

So about 1% of the answers that named a liar no longer do. We read five of them. The causes were true, and the lie was on another link, in a forged heartbeat, or earlier in the
window at a hop above the asked node. Witnesses still replay those records, but the promise that an answer names a liar now covers less.

Both builds name ordinary links as the causes of some absences that a liar's signed, unlogged message brought about. They also name the liar.

## What was found

| change | story | outcome |
|---|---|---|
| `why-not` without a hop's other peers | A hop held a route that its own log did not give. The answer was clean, and quoted the false cost. | Fixed in 37989509. |
| Only the ends of a long hunt were held against peers | A neighbour kept a dead route up for 20 s with signed offers that it did not log. It was named after 23 changes, and not after 43. | Taken back in de40b88c. A check must not shrink with a number that the liar controls. |
| `why-not` in a fleet of over 16 | Asked about a message with another cost, it named no cause, although one link's cost would do. `INQUEST_IDLE=16`, seed 7700108 of the random rules. The baseline is right. | Fixed, and now among the examples. |
| None | `--gone` names a link that holds nothing up. Seed 8800366. The baseline does too. | A known issue. |

Those two were the only wrong answers among 10,017 new questions under random rules.

A run of faults on real processes at 3c0d25cc gave 7,720 answers. Three showed a send with no cause but a message in flight, which f077e422 addresses. One had a permanent gap at a liar's correct
neighbour, which is a known issue. No confirmed write was lost, and no correct node was named.

## Tests that changed

| test | as strict? |
|---|---|
| The `absent` benchmark | No. It demanded an absence at every correct node, and now only the asked node's. Notes make no vertices, but nothing in it shows any more that the answer covers the fleet. It needs a case with an origin that no link leads to, as `lies/cures/fleets.rs` has. |
| Random rules, `effects` | Stricter on the whole, with four new demands. It also accepts a key whose values differ in a second run without the input. That run is the engine's, not the model's. |
| Random rules, `why-not` with no cause | Slightly weaker. It passes only if the judge finds no cure either, and the answer has a note. |
| `tools/history`, `verified_steps_follow` | Weaker for a fallback with `folded_causes`, since the answer no longer has its supports. Another check still adds up its cost. |
| Saved answers of earlier releases | Weaker: `2/why` and `3/why` may now have other digests. |
| A write behind a gap, under a replaced key | An expected failure became a test that expects the write to be gone. It shows that a thief could have signed the same bytes. By default that write is still lost. |
| Twins beyond a partition; the operator in the simulator; false notes; unsealed nodes; flaps; incidents | As strict, or stricter. |

The lie tests checked each proof with the caches of the walk that made it, so a proof could have lacked what a cache supplied. They now use empty caches, and all still pass.

## Read, and not staged

The cold form, restarts from a milestone at a witness, the audit in parts, the search for shortest paths, and large answers. We found no way to lose or alter a page.
When seals came early, a node that had restarted could count a draw that the others pass over. A part of one log would then fall to no drawn replayer. That is fixed in da27c600, with no test of its own.

## After the last fixes

The same independent check ran on a release build of `bcd8f83b`, on a quiet machine, with seed 725380059: 23 faults, 78,084 confirmed writes and 8,877 answers.
All 27 promises that it judges held, and so did all 140 cases that are not slow. Nobody reviewed the changes after `a4dab09b`.

A later run of `tools/history` through an upgrade failed `verified_is_connected`, for five askings of one question. The route had last appeared inside an earlier burst, and
the answer's trail began there, at `net_change.first`. The judge knew only the ends of bursts. It now also starts at the net change's ends, if they are changes of the root's key.
