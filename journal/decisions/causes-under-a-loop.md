# Causes and effects that were missed under rules with a loop

**How it showed.** Under routing, a dearer second origin was withdrawn, and then the first. `why` did not show the former, although the route would have stood without it.
`effects` lacked a change that needs the input but that another one set off. Held to every needed change, 10 answers in 100 stories of a relay were wrong, each complete and verified.

**Cause.** No record on the way to the key points to such a change. Under a loop, only messages that really changed were rerun, and only to drop bystanders.

**Fix.** `verdict/differences/rerun/loops.rs` reruns a region, and passes messages round until none changes. For `why` the region is the node's neighbours, and in turn those of each
node that saw a change or stood still. For `effects` it is the nodes that the change reaches. Messages from outside stay as they were logged, so a dead node beyond what changed leaves no gap.
The run with nothing undone has to end as the fleet did. Such a cause has no records between it and the burst, so it is only a lead if the burst's trail has a false step.

**Tests.** In `crates/check/tests/lies/causes.rs`, the two `under_a_loop_…` tests were expected to fail before, and the judge of the stories now holds loops to the same rules as the rest.
`reruns.rs` has the dead node, and the bound.

**What failed.** 5 of 100 simulated runs broke "no false green". In one, an untaken send was verified behind a burst with a false step, which was a bug. In the others the checker knew only
causes that are one step from their effect. It now accepts a change or an untaken send behind the end of a burst, if the rules read it for that key and the whole trail is verified.

On 140 nodes, `effects` of a withdrawal (71,911 events) went from 40 s to over 60 s, since each wait for findings starts the whole verdict again. Loops are now rerun only for answers of up to 10,000 events.
On 5 nodes, `effects` of a link that carried 500 prefixes took 169 s of CPU in place of 4 s, so the answer may also have at most 128 keys of one node.
On the 140 nodes, `why` said that messages did not follow, when they had only come from beyond the region. `reruns.rs` has a test for each.

On 140 nodes at 1,000 events a second, the p50 of `lab bench incident` went from 0.15-0.38 s to 1.8-3.0 s, and 64 of 1,000 questions were refused for memory. Each node of a region costs its table of offers and the index of the period.
The region is now sized by what that takes at its first node. On 40 such nodes, the extra bytes of a `why` fell from 0.8-1.0 MB to 0.4 MB, and they no longer grow with the fleet. Rerunning only where several inputs changed
would not help, since it takes the same logs to learn that. The test is `a_busy_node_has_a_smaller_region`.

**Cost.** `lab bench incident --nodes 24 --rate 50 --seed 1 --qps 3 --seconds 30 --window-s 10`, debug builds on 4 cores of a busy machine, one run each: all 90 answers were right before and after.
The p50 went from 97 to 206 ms, the p99 from 496 to 581 ms, and the gateway's CPU for each question from 76 to 116 ms. A `why` about a route takes 130 to 220 ms longer, and is partial while a node of its region has no source.

**Limit.** A region has 8 to 128 nodes. Beyond that the answer has a `LIMIT` line, and can still miss such a change: `known_issue_a_change_beyond_a_full_region_is_missed`. A node that saw no change is not looked behind, since its messages would be the same.

That limit was looked at again and kept. In the test, no message at the region's edge differs with the far origin or without it, so nothing short of reading every node that saw a change can find it.
After a withdrawal that is the whole fleet, which is the cost measured above. To charge each node its own entries would pass that test, whose other nodes are quiet, and change nothing where all are busy.
