# A longer prefix that came and went hid the cause of a window's difference

**Found by** an independent test of addresses, under the standard rules on four nodes.

**How it showed.** `why ADDRESS --from` was complete, and lacked a change that the last value needed. A /24 came, the /16 was filtered beneath it, and the /24 went: only that withdrawal was named.
Or the /16 went, and a /24 came and lost its two paths to two filters: the first filter was left out.

**Cause.** The window's ends were compared by their matching prefix, and not by its tuple. And a prefix counted as explained by its last burst, whose trials go back only 5 s.

**Fix.** The ends are compared by tuple. If they differ, each longer prefix that is absent at both is tried over the whole window, and a change counts as a root cause up to that prefix's last burst.

**Tests.** `a_change_beneath_a_longer_prefix_that_came_and_went_is_a_cause` and `each_filter_on_a_longer_prefix_that_came_and_went_is_a_cause`, with 4 and 20 nodes.

**Cost.** Such a question has the trials of one more prefix. Not measured.
