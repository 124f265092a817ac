# Sealed blocks beside a loss, which no answer showed

**Found by** 10,000 seeds of the test of sequences, and by a reviewer's sequences aimed at total losses. In each, a disk had a confirmed write, and every answer had a permanent gap in its place.

| sequence | cause | fix |
|---|---|---|
| `510153 wipe-keepers:9 restore-one:1 rebuild:9` | A disk from a backup had the seal of its copy. The next seal, whose blocks nobody had, replaced it. | A copy that is still behind 3 s after a start saves the row that it started with. |
| `2405 retire:8 wipe-keepers:6 rotate:6` | The owner asked for `recover` only for a part under its present key. | The keeper shows its saved row too. |
| `714149 expire:6 quarantine:5 rebuild:4 wipe-keepers:4` | A row of the new log replaced that saved row. | One that is below a gap, and under a former key, stays. |
| `714850 quarantine:8 restore-notaries:5 quarantine:5 compact:8 replace-disks:5` | A witness with a hole got no row. And sealed blocks above a hole were neither the era's log nor a branch of it. | A lagging witness gets its row too, and the plan lists such blocks as a branch. |
| `711701 add:7 restore-most:7 quarantine:7 kill:7` | Others copied the blocks, and the one keeper with their seal deleted its copy. This came with [the copying of unproven blocks](blocks-that-nothing-proves.md). | A keeper that lacks a block sends its saved row with the denial. |
| `2637 recover-with-times:7 damage:0 restore-beside-stale-disks:9 rebuild:0` | The sealed block was damaged, and the run below it counted as unsealed. | A tail is vouched for if any copy links it to a sealed head. |
| `700228 recover-naming-one:2 quarantine:4 restore-beside-late-disk:2 quarantine:2` | `accept-loss` wanted an extension, which needs a page of each recent block. And it did not take a head that the roster lists as a branch. | The way to the one block is enough, and so is that listing. |
| `700443 expire:4 racks:4 damage:4 quarantine:6 restore-leaving-it-down:3 expire:5` | A keeper showed nothing below a damaged block that it had set aside. | It follows that block's label. |
| `704647 restore-beside-late-disk:0 recover-forgetting:2 wipe-keepers:9 accept-loss:9` | A branch that began at the very end of a lost log counted as older than the loss. | Nothing is lost after such a fork, so its writes return. |

**A wrong guess.** At first the owner asked for `recover` for any signed part that no era had surveyed. Where no seal of it was left, `recover` had nothing to list and refused, and the node stayed under `COPIES` for good (510006).

**What is left.** A keeper that was away during `accept-loss` may have blocks below the accepted hole (sequences 700226 and 704467). Their writes do not return, since the hole may have dropped them,
although they would have been kept had it been there. After `recover`, a `get` about their time shows them. No fix was tried: `known_issue_a_late_keepers_writes_below_an_accepted_hole_return`.

**Tests.** These sequences, in `sim/sequences/tests.rs`. Each failed before.

**Cost.** One saved file for each copy that is behind after a start. A keeper of such a part sends its row every 4 s. Release 0.4.0 drops both messages.
