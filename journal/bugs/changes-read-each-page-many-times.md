# `changes` read each page many times

**Found by** an independent test of the fixes. After 40 s of the standard load on 4 nodes, `changes 'route(_)'` took 4.3 s and 14 s of the nodes' CPU. 0.4.0 took 0.3 s.

**Cause.** To [tell renewals from changes](a-renewal-is-no-change.md), a node reads records. It did so through a reader that keeps nothing, which suited one pass over the index. So each chunk of 64 records was sought from the top of its tree, and every page on the way, with the whole bundle at its end, was read, unpacked and hashed again. Witnesses were then asked as well, and counts that nobody waited for ran on.

**Fix.** A count keeps its last 256 pages, and ends when its caller has gone.

**Tests.** `a_count_of_derived_keys_does_not_read_a_page_again_for_each_record`, which fails on the old code, and `a_long_read_ends_once_it_is_not_wanted`. The first case now takes 0.8 s and 1.3 s of CPU, in a debug build.

**Cost.** Those pages. A derived table still costs more to count than in 0.4.0, whose counts were wrong.
