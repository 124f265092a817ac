# Restores that no disk shows

For each of these, two histories leave the same bytes on every running disk and need opposite actions. For the first, a [test](../../crates/lab/src/sim/losses/copied.rs) shows the loss. The others are arguments.

| case | one history | the other |
|---|---|---|
| A restore without a mark, while every newer disk is down | A quorum of disks is imaged at time T. The fleet runs on and confirms a write. The images are put back, and the other nodes stay off. | The power fails at T, and the same quorum comes back. It must seal, or any cold start would need every node. |
| All notaries start empty, with the first roster | They have lost their disks, and each survivor is off. | It is the cluster's first day, and the other nodes are not installed yet. |
| A late copy of a lost log lacks its end | The end dropped a key that the copy has. | It did not touch that key. |
| Two branches, and no page links either to the sealed head | The first was sealed. | The second was. Dates can repeat, so `accept-loss` only guesses by them. |

A notary of 0.5.0 that votes from any disk is the first case, since it reads no mark. Only its own code could change that.

## What could narrow them

Each needs a fact from outside those bytes.

- **The file system knows of most restores,** and [is now asked](../bugs/a-copied-fleet-passed-for-a-power-cut.md). A copy counts as a possible loss, and not as a mark: else each move of a whole fleet to other volumes would halt it until `recover`. Images and snapshots stay unseen.
- **Founding could take the operator's word,** such as a token that the first start uses up. Then a fleet would no longer start from its roster and keys alone.
- **An era could list the nodes that answered from sound disks.** A second `recover` could then spare their downtime, which it now [puts in doubt](../runs/data-safety-on-format-5.md#5000-fresh-sequences). That was tried without a format, by sparing each node that the last era had heard and not doubted. The three sequences then held, and so did every test of losses.
  But a restore that is neither marked nor named leaves the same disk as that downtime, and its write was then lost in silence. So the gap stays, and `a_late_disk_puts_a_node_in_doubt_whose_restore_was_neither_marked_nor_named` guards it.
- **Unlinked branches of different eras** are now ordered by era. Within one era only their dates are left.
