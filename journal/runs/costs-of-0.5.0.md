# What the fixes of 0.5.0 cost

`e4dd3a00` (0.4.0) and `be361929` took turns on an otherwise idle machine of 32 cores, with seeds 779851 to 779853. [The figures](../../docs/figures.md#the-cost-of-the-fixes-in-050) have every run.

```sh
inquest lab bench record --nodes 8 --rate 20000 --seconds 12                          # 8 cores
inquest lab bench wide --nodes 64 --rate 100 --repeats 3                              # 12 cores, at the same time
inquest lab bench incident --nodes 64 --rate 100 --window-s 10 --qps 20 --seconds 10  # 12 cores, at the same time
inquest lab bench incident --nodes 300 --rate 50 --window-s 10 --qps 20 --seconds 10  # alone
```

CPU for a question rose in all five pairs of `incident`. By how much is uncertain: one seed did not give equal work, and the new build's fleet logged more events in each pair, which was not traced.
`lab bench cost` on one recorded fleet would tell. The second pair on 300 nodes was cut off after 122 s under both builds, and the first run of 0.4.0 had a busy host.
