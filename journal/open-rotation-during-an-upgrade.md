# Open: a rotation during an upgrade drops a write that 0.2.0 confirmed

**How it shows.** An independent tester of operations confirmed a write on 0.2.0 while there was no quorum. The fleet was upgraded cold, and that node came back with an empty disk and a new key. The write was gone, with no gap.

**Cause.** A node [leaves out an unsealed tail](rotated-while-down.md) under its former key, since this release confirms nothing that is unsealed. 0.2.0 did.

**Test.** `known_issue_an_unsealed_tail_of_the_last_release_outlasts_a_rotation` gives the node the same messages as the test in which a thief has made that tail. Nothing in a block says which release wrote it.

**Not built.** The node could wait for `accept-loss` whenever such a tail is under the first roster format. That would end the silence, and not bring the write back. It would also stop most nodes of such a cluster that are rotated after losing a disk.
The upgrade steps say to rotate only afterwards.
