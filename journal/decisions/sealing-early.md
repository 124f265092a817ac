# Sealing early for an urgent write

A confirmed write took 0.5 s at the median and over 1 s at p99, against a target of 250 ms on 64 nodes. The block closed at once and its copies took
a few milliseconds. The rest was the wait for the next seal. The floor is two syncs for the block and two for the votes, and about ten hops.

| option | outcome |
|---|---|
| Blocks and seals every 200 ms | 112 ms at the median on 8 nodes, but half as much CPU again and 9% more disk, whether or not anybody waits. |
| A flag in the report | Release 0.3.0 could not read it. |
| **A `Hurry` after the report, which its carriers pass to the leader** | Taken, for up to 256 nodes. Beyond that a seal costs too much: every notary checks every head. |

The leader leaves its usual time for gathering after the last seal, so liars can force no more seals than they could by restarting.

At first the next regular seal came a second after the hurried one. Two simulator tests then failed, since their faults fell at another point of the
beat. One of them showed an older gap: a surviving node whose own row stood still in the lost seals shows no conflict, so only `recover` finds that
restore. Regular seals now keep their beat, which also keeps the horizon where it was.

In the simulator, 16 nodes: each of 40 urgent writes was confirmed within 250 ms. With real processes, `lab bench record --nodes 64 --rate 500 --seconds 8 --seed 1`
gave 46 ms at the median and 175 ms at p99, in one run of 40 writes on 8 busy cores and a RAM disk. What the extra seals cost at the full rate was not measured.
