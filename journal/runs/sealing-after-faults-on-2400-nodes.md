# Sealing after faults on 2,400 nodes

## The questions

1. [The seals after a stall](../decisions/seals-after-a-stall.md) were mended in the simulator only. Does sealing come back on real machines, after the quorum was away, and after machines lose power?
2. When a tenth of the disks are full, do spare copies fill any others?
3. Where does the verdict's time go in the slowest answers, also while a machine dies? It has not been profiled at this size.

One machine holds 1,000 nodes at most and has no network, and the stall of 0.6.0 showed on neither. The smallest cluster that showed it has 100 machines of 8 cores, at a quarter of the full rate.
