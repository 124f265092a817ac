# The variants of `incident`, at `366b3a75`

One run each of `inquest lab bench incident --window-s 20 --seconds 15`, on an otherwise idle machine of 32 cores. Without other flags, that is 750 questions on `--nodes 200 --rate 100`.

| flags | seed | p50, p99 of all answers | wrong | partial, `LIMIT` |
|---|---|---|---|---|
| `--hot` | 9201 | 59 ms, 1.5 s | 0 | 0, 0.3% |
| `--overlaps` | 9202 | 88 ms, 1.1 s | 1 | 11%, 0.3% |
| `--kill-machine` | 9203 | 58 ms, 395 ms | 0 | 22%, 0.3% |
| `--hot --nodes 64 --rate 20000 --qps 10` | 9204 | 21 s, 64 s | 4 of 150 | 1%, 46% |
| `--cold --qps 10` | 9205 | 171 ms, 899 ms | 0 | 17%, 0 |
| `--silence-quarter` | 9206 | 111 ms, 2.0 s | 18 | 78%, 0.3% |

Three of six found wrong answers, so they should have been run much sooner. Like cases of all three kinds are fixed, and have tests or recordings.
Only `--overlaps` and `--cold` were [run again](costs-of-0.4.0.md). A hot prefix at the full rate still costs as much CPU.
