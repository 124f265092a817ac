# What the fixes of 0.4.0 cost

Release builds of `64719e0` and of 0.4.0 after the merge of recovery took turns on 32 cores (AMD EPYC), on a RAM disk. The search for a whole cure was
not yet [bounded](../decisions/standing-obstacles.md). No answer was wrong. The changes were not timed one by one, and the benchmark prints no share of partial answers.

```sh
inquest lab bench incident --nodes 64 --rate 200 --liars 5 --qps 2 --seconds 20 --window-s 10 --seed 1
inquest lab bench wide --nodes 64 --rate 200 --liars 5 --repeats 2 --seed 1
```

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `incident`, p50 ms | 668, 674, 952 | 1,527, 1,184, 1,976 |
| The worst of its 40 questions, ms | 7,729, 7,621, 9,065 | 13,731, 8,592, 25,597 |
| Gateway CPU for a question, ms | 1,444, 1,297, 2,114 | 2,322, 1,894, 3,558 |
| Median vertices | 43, 24, 23 | 70, 40, 163 |
| Verified + lead, % | 80 + 20, 92.5 + 2.5, 92.5 + 7.5 | 77.5 + 22.5, 90 + 10, 90 + 10 |
| `wide`, p50 ms | 4,963, 4,306, 4,191 | 4,821, 4,767, 4,197 |

`wide` moved 14% more bytes. Its host was contended, and the new build's load reached only 88 to 259 events a second against 218 to 314, which may flatter it.
