# A request could overflow a node's stack

**How it showed.** The `request` fuzzer died of a segmentation fault after 5 million inputs, and left no input behind. A second run under a debugger showed the recursion.

**Cause.** A pattern says which of its columns holds an address. One from the network could name a column that is open, or no prefix. It then counted as an address
whose only covering prefix was itself, so the search for its changes called itself until the node aborted. Any key that may ask could send it.

**Fix.** A pattern is an address only if that column really holds one. Decoding is unchanged, so saved answers read as before. It costs nothing that we could name.

**Test.** `nothing_that_covers_a_pattern_is_an_address` in `rules/src/pattern.rs`.
