# A rotation during an upgrade silently dropped a write that 0.2.0 confirmed

**How it showed.** An independent tester of operations confirmed a write on 0.2.0 while there was no quorum. The fleet was upgraded cold, and that node came back with an empty disk and a new key. The write was gone, with no gap.

**Cause.** A node [leaves out an unsealed tail](rotated-while-down.md) under its former key, since this release confirms nothing that is unsealed. 0.2.0 did.

**Fix.** If such a tail is signed in the first roster format, the only one that 0.2.0 reads, the node waits for `accept-loss` and then admits the loss. It still takes none of those blocks.

**Test.** `in_the_first_format_only_an_operator_gives_it_up`. `nor_by_a_node_that_was_down_for_its_rotation` now has its tail in the second format, and still demands that the node goes on by itself.

**Cost.** In the first format, a node that is rotated after losing its disk waits for an operator whenever a keeper has unsealed blocks, [even if this release wrote them](open-false-loss-in-the-first-format.md). A thief of the old key and one lying keeper can cause that wait at such a start.

**Why the write cannot come back.** Only the former key vouches for it, and nothing in a block says which release wrote it. Even the word of all three witnesses would not do: correct witnesses copy what a thief signs before the rotation reaches them.
The test gives the node the same messages as the one in which a thief has made the tail. The upgrade steps say to rotate only afterwards, and the case is among the [limits](../../docs/failures.md#limits).
