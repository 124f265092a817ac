# Parts under a replaced key were dropped at the first gap

**How it showed.** A node lost its log and got a new key. One keeper had all but one block. `accept-loss` took only the blocks after the gap.

**Cause.** The run before a gap counted only if the present key had signed its last head. But the history tree often still links it to the sealed head.

**Fix.** The keeper sends the pages that prove this along with the head. If the gap has taken some of them, it tries earlier heads at which a taller subtree ends.

**Tests.** `so_it_is_under_a_new_key_with_the_blocks_that_lead_to_the_sealed_head` and the next, in `crates/lab/src/sim/losses/remnants.rs`.

**Cost.** One proof for each gap.

**What is left.** Without such a proof, as when a keeper has only the start of the log, the owner sees only signatures of the old key. A thief of that key and one lying keeper can show the same for any writes.

**Why that is a limit.** `blocks_that_only_a_replaced_key_vouches_for_look_the_same_as_those_of_a_thief` runs both histories. In the first the node confirms a write, and the one copy loses the block with the
only way to it. In the second the node never had that write, and the keeper shows the very bytes of the first. Under a key that is trusted, the second puts a made-up write into the log.
A correct keeper cannot help: it copies what a thief offers too, and nobody can check its word. To store each header twice would close one damaged block, but not a keeper that was away.
Only the operator knows whether the key was stolen, and says so with `accept-loss --trust-former-keys`. The waiting node advises it.
The first advice was to accept the loss before rotating the key, but a machine that burns takes its key with it.
