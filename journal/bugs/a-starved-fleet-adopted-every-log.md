# A starved fleet adopted every log

**How it showed.** 1,000 idle nodes were started cold on 8 cores, of which other work left them 2 to 5. After five minutes they had printed `is gone; keeping three copies of its log` 164,103 times,
although every process ran. After two, they were at their second seal with 978 nodes overdue, and the median node had gone from 45 sockets to 107.

**Causes.** Once a seal is 20 s past most rows, every owner counts as gone, and almost no keeper as running.

| who | what it did | now, while most nodes and over 32 are late |
|---|---|---|
| A node that is not ready yet | It looks for each log of which it is among the first three running nodes in line. With 22 running, that is 136 logs. | It still counts them as lacking, and waits to be offered them. |
| A keeper of a gone owner's log | It passed over a keeper that was silent for 8 s, and asked the next, without end. | Its rounds take a minute, so it waits four. |

Up to 32 late nodes change nothing, since most of a small fleet may really be down, and the storm grows with the square of the fleet.

**A wrong guess.** The second row looked like the whole cause. With it alone fixed, all 40 nodes of the test still took on one log. The first version of that test passed without any fix: it counted copies,
and these nodes are refused the blocks. Their cost is folders, connections, fetches and a question to the owner each second.

**Test.** `a_large_fleet_that_is_starved_hands_no_log_down_the_line`: at most 6 nodes take on a log. The 1,000 nodes were not started again, for want of 8 free cores.

**What is left.** 400 nodes came up in 13 s, and took 117 CPU-seconds in their first 33 s: the network thread 36%, notaries 29%, owners 19% and witnesses 7%.
So 1,000 still need more than 8 cores at one seal a second. See [a quiet fleet](../decisions/a-quiet-fleet.md).
