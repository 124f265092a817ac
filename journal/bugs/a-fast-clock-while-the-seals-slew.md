# A node ran away from seals that slewed back

**Found by** an independent check of the promises.

**How it showed.** All clocks but one were set back. That node gained a second in ten. After 100 s it had no routes, and `get` about now exited 0 without its confirmed write.

**Cause.** A node lowered its time only if its wall clock was behind too, since a seal that seems early may only have come late.

**Options.** To follow seals whose pace is slow would misdate records whenever overload delays them. But a seal is dated after the blocks in it were closed, however late it arrives.

**Fix.** A node whose own row ends over 0.5 s after the seal's time follows the seals for a minute, whatever its wall clock says.

**Test.** `a_node_whose_clock_is_not_set_back_with_the_others_follows_the_seals`, which failed before.
