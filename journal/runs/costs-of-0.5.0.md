# What the fixes of 0.5.0 cost

`e4dd3a00` (0.4.0) and `be361929` took turns on an otherwise idle machine of 32 cores, with seeds 779851 to 779853.

| benchmark | figure | 0.4.0 | `be361929` |
|---|---|---|---|
| `incident`, 64 nodes | p50, ms | 27, 31, 29 | 33, 35, 28 |
| | p99, ms | 133, 112, 155 | 409, 140, 357 |
| | CPU for a question, in all, ms | 75, 69, 82 | 114, 97, 85 |
| | partial, % | 14, 21, 46 | 22, 28, 47 |
| `incident`, 300 nodes | p50, ms | 70, 53 | 78, 105 |
| | p99, ms | 731, 323 | 469, 1,780 |
| | CPU for a question, in all, ms | 276, 198 | 366, 501 |
| | partial, % | 50, 36 | 62, 33 |
| `wide`, 64 nodes | p50, ms | 1,768, 955, 737 | 1,505, 1,085, 1,210 |
| `record`, 8 nodes | CPU for an event, µs | 10.1, 9.4, 9.7 | 9.7, 8.8, 10.2 |
| | disk for an event over 30 days, bytes | 29, 23, 28 | 22, 23, 29 |

```sh
inquest lab bench record --nodes 8 --rate 20000 --seconds 12                          # 8 cores
inquest lab bench wide --nodes 64 --rate 100 --repeats 3                              # 12 cores, at the same time
inquest lab bench incident --nodes 64 --rate 100 --window-s 10 --qps 20 --seconds 10  # 12 cores, at the same time
inquest lab bench incident --nodes 300 --rate 50 --window-s 10 --qps 20 --seconds 10  # alone
```

CPU for a question rose in all five pairs of `incident`. By how much is uncertain: one seed did not give equal work, and the new build's fleet logged more events in each pair, which was not traced.
`lab bench cost` on one recorded fleet would tell. The second pair on 300 nodes was cut off after 122 s under both builds, and the first run of 0.4.0 had a busy host.

## Again, at `7a236208`

`e4dd3a00` (0.4.0) and `7a236208` took turns on a machine of 32 cores, with seeds 831461 to 831463, one for each pair.
On 300 nodes, p50 was 104, 62 and 50 ms under 0.4.0, and 117 and 1,920 ms under the new build. On 64 it was 61 and 26 ms, against 40 and 32.

```sh
inquest lab bench record --nodes 8 --rate 20000 --seconds 12 --seed $S                          # 8 cores, at most 90 s
inquest lab bench wide --nodes 64 --rate 100 --repeats 3 --seed $S                              # 12 cores, at the same time, 90 s
inquest lab bench incident --nodes 64 --rate 100 --window-s 10 --qps 20 --seconds 10 --seed $S  # 12 cores, at the same time, 90 s
inquest lab bench incident --nodes 300 --rate 50 --window-s 10 --qps 20 --seconds 10 --seed $S  # alone, 150 s
```

**No pair had a quiet host for both builds.** The cores waited for the host for 503, 12 and 160 s in all in the turns of 0.4.0, and for 7, 244 and 23 s in those of `7a236208`.
The last turn met the deadline after 30 s and gave nothing. The limit of 90 s was too short: it cut off both first runs of `record`, and the second `incident` on 64 nodes
under both builds, though the new one had printed its figures. Allow 120 s and 180 s next time.

- CPU for a question (nodes, gateway and client) rose in all three complete pairs: by 15% on 64 nodes and 7% on 300 when 0.4.0 had the busy host, and to 3.5 times on 300 when the new build had it.
  The median answer read more nodes in each: 42 against 25, 107 against 92, and 112 against 102.
- One seed again did not give equal work. On 300 nodes the fleet logged 3,947, 10,589 and 3,105 events a second under 0.4.0, and 4,243 and 5,850 under the new build.
- On 300 nodes, 2% and 4% of the new build's questions got a `LIMIT` line, and none of 0.4.0's did.
- With seed 831462 on 300 nodes, the new build left 15 of 200 questions unanswered. The one message that was kept says that the gateway is busy.
  These runs cannot tell a regression from the busy host. That seed needs a run on a quiet one.
- With seed 831461 on 300 nodes, 2 answers of 0.4.0 were judged wrong, at least one of them to a `why-not`. The answers were not kept, and the cause was not traced.
- `wide` (two pairs, none wrong) and `record` (one pair) showed no cost.

## Seed 831462 again, at `a59c6cc9`

`incident` on 300 nodes ran alone, as above, three times for each build in turns. The cores waited for the host for 2, 11 and 3 s under 0.4.0, and for 25, 3 and 37 s under the new build.

| figure | 0.4.0 | `a59c6cc9` |
|---|---|---|
| p50, ms | 69, 84, 63 | 323, 139, 142 |
| p99, ms | 466, 302, 279 | 4,518, 1,473, 1,678 |

No question was refused or wrong, so the refusals took the busy host. The cost itself is real. The slowest are why-nots after a withdrawal, a rise of a cost or a dropped filter, and were not profiled.

## The small fleets again, at `d22b1fee`

The first three commands above ran side by side with seed 904117 and a limit of 130 s, three times for each build in turns. The cores waited for the host for under 1 s in each run. [Figures](../../docs/figures.md) has the results.
