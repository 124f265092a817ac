# A slow link called a loss

**How it showed.** An emptied node on a link of 40 Mbit/s said that no witness had its log, and took `accept-loss`, while all three were sending it a 110 MB block.

**Cause.** Each source got 7 s in all, and each timeout asked for the whole block again.

**Fix.** Silence never rules out a named witness, or any keeper of a sealed block. The node says whose copy it waits for, and takes no
`accept-loss` meanwhile. A keeper does not repeat a reply that may still be on its way. Background repair keeps its late replies across passes.

**Test.** `a_slow_link_is_no_loss`.

**Cost.** A large reply that is really lost is repeated only after a second for each 2 MB. A keeper that shows a copy and stays silent must be quarantined before a loss can be accepted.
