# Sealing after faults on 2,400 nodes

## The questions

1. [The seals after a stall](../decisions/seals-after-a-stall.md) were mended in the simulator only. Does sealing come back on real machines, after the quorum was away, and after machines lose power?
2. When a tenth of the disks are full, do spare copies fill any others?
3. Where does the verdict's time go in the slowest answers, also while a machine dies? It has not been profiled at this size.

One machine holds 1,000 nodes at most and has no network, and the stall of 0.6.0 showed on neither. The smallest cluster that showed it has 100 machines of 8 cores, at a quarter of the full rate.

## Method

`lab up --nodes 2400 --rate 5000 --liars 5`, with no racks named. The machines were virtual, and their traffic went through tunnels. `status` was read every 1.5 s.
Every correct node took a write each 2.5 s, a filter of a new prefix. At the end, each node that answered was asked for all that it had confirmed.
The rate was lowered to 1,500 before all machines lost power. Each cell is one run.

| | 0.6.0 | `89d485e1`, seed 7502111 | `2d818d05`, seed 7502121 | must be |
|---|---|---|---|---|
| Forty machines are paused for 30 s: from their return until the horizon is within 10 s | 90 s | 16 s | **10 s** | 20 s |
| Running nodes that were then overdue, at most | 1,872 | 69 | 94 | 0 |
| The same after three minutes | | | **15 s**; 46 | 20 s |
| Ten machines lose power: from their start until all are sealed | 40 s | Over 34 s | **26 s**; all but 10 in 14 s | 20 s |
| All lose power: the same | 63 s | Never; the disks filled | **51 s** for all but two | 45 s |
| A tenth of the disks fill: further disks that spares fill | 60 | Not shown | **0** in 65 s | 0 |
| A false `RECOVER` | Yes | Yes, for minutes | **None** | None |
| Confirmed writes; lost | 370,664; 0 | 385,002; 0 | 420,851; 0 | |
| Core-hours | | 182 | 154 | |

**The quorum's return meets its bound. The two restarts do not, and a stall still makes some running nodes overdue for a few seals.** No correct node was accused.

- In the first run, 465 nodes could not be read at the end, since nearly every disk of 8 GB was full. The restart's storm of 20,000 events a node a second had filled them.
- In the second, only the ten machines that were filled had such disks, and only they dropped unsynced writes at a power cut. The others had 25 GB free.
  So it shows that spare copies stay few, and not what a spare does when it lacks room: the next four machines took about 110 more logs and 3.6 GB each, and the rest one log at most on average.
  During those 65 s, 49 nodes on other machines logged that they were overdue. All were sealed within 4 s of the room's return.
- The false `RECOVER` came from [notaries that never caught up](../bugs/a-notary-that-was-behind-never-caught-up.md).
- After the restart of all, the median machine was under 5% idle for a minute, and up to half of its time went to witnesses' replays. The first seal took 5 rounds and came 9 s after the start.
  At 45 s, one seal had no new heads and passed all 2,400 nodes by. One node was overdue again and again.

## Questions beside many filters

The first run also asked `lab bench incident`. Its writes had made over 200,000 filters, and the waits were far worse than those of 0.6.0 on this cluster (155 and 880 ms).

| questions a second | p50, ms | p99, ms | the client's CPU, ms | the verdict's share |
|---|---|---|---|---|
| 10 | 450 | 2,006 | 355 | |
| 25, under the profiler | 656 | 8,100 | | 52% |
| 10, while a machine dies, under the profiler | 1,388 | 5,490 | 592 | 49% |

Over half of the verdict was [reading all the fleet's filters](../decisions/the-filters-of-the-whole-fleet.md). While a machine died, much of the rest was [the search for owed news](../decisions/trials-beside-pins-that-flap.md).
Neither fix was measured again beside such writes on real machines.

One answer of 590 was judged wrong. A starved node had reset its links in the window, and the answer named that reset and not the planted change. It may be right, and was not traced.
