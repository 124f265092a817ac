# One read for a long burst of observed changes

**Problem.** `why` of 1,200 quick changes took over 10 s. Each change has a trail, and each step of that read its own span of up to a minute. So 4,800 lookups each decoded and kept up to 1,200 records.

Four nodes in a row each saw a change about every 8 ms, and the question was at the last. These are seconds of CPU, in a development build on a busy machine, one run each.

| rules | before | one read | and no covered rules |
|---|---|---|---|
| A cache's version counts up | 17.1 | 1.2 | not run |
| BGP, a new path each time, asked at the first router | not run | 54 s of wall time, and partial | 2.3, and complete |
| The same at the last router | not run | 36 s of wall time, and partial | 23, and complete |
| BGP, a new MED each time | 110 s of wall time, and partial | over 40 at the second router | not run |

**One read.** From 64 lasting changes on, `spans.rs` reads each set of keys once, for the whole burst, and cuts each span from that. If that read is cut, behind or damaged, each span has its own as before.
The cache's answer of 4,803 vertices is the same in JSON. A row from before a span now has the tuple that it replaced, which a read of its own may lack. Rows are also matched before they are copied. That was not measured by itself.

**No covered rules.** `compete` joins each change of `heard` with each path nearby, which is 160,000 tries for one step, and over the cap. Its matches were then all dropped, because a change of a ground in that table lay as near. Such a rule is no longer run.

**Not taken.** To explain only the first and the last change would take no time, but a change in the middle can have a cause of its own.

**What is left.** Each step still runs each rule on every row in its reach, so the work is the square of the burst. Under BGP's rules that is ten rules for `sent`, each with `hops` of 1,200 paths.
With a MED that changes, every version is a way to the route. An index by value does not help there, since the rules compare through functions or leave the column open.

**Test.** `the_changes_of_a_long_burst_share_their_reads_and_each_has_its_own_trail` counts the records that are read for 100 and 400 changes.
