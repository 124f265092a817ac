# Costs of 0.4.0

Two release builds at a time took turns on an otherwise idle virtual machine with 32 cores (AMD EPYC) and 128 GiB, on a RAM disk.
Nodes, gateway and client shared those cores, and 5% of the nodes lied. Each seed ran once on each build, and no run is left out.
A dash is a figure that was not printed. The host was shared: "stolen" is how long the cores waited for it, summed over a whole run.

## Harder incidents before the release: `ec5d89d7` against `366b3a75`

```sh
inquest lab bench incident --window-s 20 --seconds 15 --nodes 200 --rate 100 --overlaps --seed 9202
inquest lab bench incident --window-s 20 --seconds 15 --nodes 64 --rate 20000 --seed 9301
inquest lab bench incident --window-s 20 --seconds 15 --nodes 200 --rate 100 --beside-wide 50 --seed 9302
```

Each run has 750 questions, at 50 a second. An unanswered question also counts as wrong.

| run | build | exit code | wrong, unanswered | p50 ms | p99 ms | gateway, client, nodes: CPU ms a question | verified, lead, neither, % | partial, limited, % | median vertices, round trips, kB | gateway MB | events a node a second | stolen s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| overlaps | `366b3a75` | 1 | **1**, 0 | 60 | 615 | 58, 59, 22 | 84.7, 15.1, 0.3 | 10.9, 0.3 | 23, 3, 92 | 1,455 | 64 | 611 |
| | `ec5d89d7` | 0 | 0, 0 | 74 | 454 | 58, 60, 22 | 81.3, 18.4, 0.3 | 10.5, 0 | 27, 3, 104 | 1,872 | 94 | 256 |
| full load | `366b3a75` | 0 | 0, 0 | 51 | 603 | 38, 40, 32 | 99.9, 0.1, 0 | 17.1, 0 | 14, 1, 51 | 1,353 | 19,132 | 111 |
| | `ec5d89d7` | 0 | 0, 0 | 32 | 203 | 24, 32, 18 | 99.9, 0.1, 0 | 17.1, 0 | 14, 1, 38 | 1,685 | 20,705 | 2 |
| beside 50 wide | `366b3a75` | cut off | – | – | – | – | – | – | – | – | – | 6 |
| | `ec5d89d7` | 1 | **353, 353** | **10,985** | **infinite** | 437, 256, 358 | 48.0, 4.9, 47.1 | 10.4, 0 | 17, 4, 177 | **11,012** | 72 | 3 |

- **Fifty wide questions at once overload one gateway.** 353 of the 750 small questions and 4 of the 50 wide ones got no answer. No answer that came was wrong.
  The refusals that were read all said: `the gateway is busy, and its queue moves too slowly; ask again in a second, or run another gateway`.
  The small questions that were answered had a p99 of 12.8 s. The wide ones had a p50 of 44 s and a median of 48,757 vertices.
- `366b3a75` was still asking those questions at the limit of 200 s, planting included. `ec5d89d7` took 196 s, so this does not rank them.
- The wrong answer of `366b3a75` was complete, and blamed a link's cost for a route that lost the selection:
  `wrong: no verified root cause is like Mark { node: "r-193", kind: Retract, tuple: "deny(r-33, 244.95.32.80/28)" }`
- In the first two pairs the older build lost more time to the host, so they do not show that the newer one is faster.
