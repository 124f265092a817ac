# The last 5,000 seeds of 0.4.0

`inquest lab simulate --runs 5000 --seed 7100000000` at `bf384f1a` checked 5.3 million vertices and 366,554 confirmed writes. Ten runs broke a promise.
All but 7100002574 also break one at `366b3a75`. The nine about answers are not traced, so some may be mistakes of the judge.
The lost write is one: the judge demands a drop that a put of the same millisecond had replaced. The judge is not mended yet.

| seed | lie | promise | its first break |
|---|---|---|---|
| 7100000005 | hide-withdrawal | no silent gaps | question 6 (why): the gap at r-3 (it has sealed its log only up to 2027-01-01T00:00:17.135Z) has no cause |
| 7100000246 | none | recorded stays | r-4 lost a write that it confirmed at 2027-01-01T00:00:06.148Z |
| 7100000690 | equivocate | no silent gaps | question 27 (why-not): r-3!1451fbe2b04e5770 is verified, and not in the complete answer |
| 7100001244 | false-obstacle | no false green | question 15 (why-not): r-5@117 is a lead to a correct node, and has no true trail to a fault or a gap |
| 7100001296 | delay-acked | lies have names | question 27 (why-not): the answer depends on which steps share a cell |
| 7100001436 | rewrite-log | the past holds still | question 16 (why-not): r-1@166 has another status in an earlier complete answer |
| 7100002574 | false-obstacle | no false green | question 19 (why): `changes` leaves out a change |
| 7100002752 | suppress-send | no false green | question 28 (effects): r-0@165> is shown on its way, and had arrived |
| 7100003722 | random | no false green | question 28 (why): r-1@245 hangs only from a false step |
| 7100003776 | drop-acked | no false green | question 17 (why): r-1@110 is not what the rules give |

`inquest lab simulate --trace --runs 1 --seed SEED` repeats one. [The sweep before](../bugs/what-fresh-seeds-found.md) broke 8 of 3,500, so fixing those did not lower the rate by much.

## Real processes, at `3e3348cc`

- The check of promises under faults, on seed 826529729, broke none of 27. All 140 cases held.
- The oracle of causes found no wrong answer in 7,465 (seed 9400), or in 7,156 with failures (seed 9500).
