# Writes from before a rotation were not restored

**How it showed.** In the simulator, a node confirmed writes, got a new key, and confirmed more. The fleet was restored, but for a keeper that the
restored row did not name. Only the later writes came back.

**Cause.** Each block of a branch had to be under the present key, since a thief may have the former one.

**Fix.** A head under the present key names every earlier block by hash, so those are taken too. Each link is checked against the block's content, since a keeper can write any label.

**Test.** `a_late_keeper_gives_back_writes_from_before_a_rotation` in `crates/lab/src/sim/losses/mixes.rs`.
