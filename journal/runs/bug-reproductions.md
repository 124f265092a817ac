# The reproductions of 0.2.0's bugs, on `d0f0f30`

119 scripts each stage one bug of 0.2.0, nearly all on real processes. They are not in this repository. They ran once, 12 at a time, on 16 cores
of a 32-core AMD EPYC machine that other work kept at a load of 110 to 260. The build was the optimised debug one. It took ten minutes.

| result | scripts |
|---|---|
| the bug does not show | 114 |
| the script reports its bug | 1 |
| cannot be staged as written, which is no pass | 4 |

## The one that failed

One node floods a relay with 72,000 offers of 3.6 KB, and the relay's own offers must stand at the next node. That node reset the link.
The reason was `Silent`, and not the limit on state that was [the bug](../bugs/pressure-on-the-wrong-peer.md). It came a second after the relay had packed a block of 168 MB.

| further runs, to find the cause | failed |
|---|---|
| one at a time, on 12 or 16 busy cores | 0 of 3 |
| alone on one busy core | 0 of 1 |
| four at once on four busy cores | 2 of 4 |
| the same, with a build of 0.3.0 from before the last 60 or so commits | 1 of 4 |

In one of these failures the relay's recording thread was runnable in every sample for 20 s, and got about a tenth of a core. The reset was `Silent` there too, and
with the earlier build. So the likely cause is a starved step that outlasts the hold time, which [resets a link by design](../../docs/failures.md#links).
The first failure's threads were not sampled, and no run had an idle machine.

## The four that cannot be staged

| bug | why not | the nearest staging |
|---|---|---|
| `changes` hides an accepted loss | It needs a write confirmed without a quorum. | Holds with a write that is only logged. |
| Replaced keys forge a saved answer | Its false cluster of three out of four nodes never gets a seal. | Holds with all four keys replaced: `check` says `UNSURE`, and does not exit 0. |
| A damaged seal file erases a log whose first blocks have expired | It ages the log by a jump of the clock, and only running time ages one now. | Holds on one node with `--short-retention 10`, after its first file had really expired. |
| A stale seal erases such a log | The same. | Not staged on real processes. `a_log_whose_first_blocks_have_expired_outlasts_a_seal_without_its_row` passes. |

The first try at the third staging expired nothing. The second added enough records for a snapshot, and restarted the node, which otherwise looks for expired files only every ten minutes.

## Reproductions that are Rust tests

Six more are patches that add tests. Two were applied for this run, on `1d81005`, and pass: an audit behind 1,500 repeated inputs, and junk pages from 24 liars.
The other four have the same or a like test in the repository, and those pass.

## The manual

The README's commands, `inquest demo` and [Working an incident](../../docs/incident.md) were run as written, and gave the causes and liars that they describe.

- `get` at a readmitted node is partial for about 3 s after its start. The page now says so.
- The demo's first answer begins `APPEARED` under a heading that says the route flips. Its two writes are 2 s apart, so they make one burst. The cause is right.
