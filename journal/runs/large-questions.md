# Large questions, beside release 0.5.0

[large-questions.sh](large-questions.sh) has each row's command and seed. The machine had 32 cores and ran one fleet at a time, with its disks in memory. The builds are 0.5.0 (`d6f829a0`), and the code of `c73bc61a` before a rebase.
They took turns, but **each row ran only once for each build**, with 3 questions for `wide`, `storm` and `deep`. No answer was judged wrong.

The host took much of the CPU away in the runs marked †, and more from 0.5.0. Their waits compare poorly, and are too long. Their bytes and round trips hold.

| row, nodes | vertices | p50, p99 in s: 0.5.0 | now | MB: 0.5.0, now | round trips | offline check, s |
|---|---|---|---|---|---|---|
| `wide`, 300 | 47,434 | 5.8, 6.0 † | 4.6, 5.3 † | 8.8, 8.1 | 16, 14 | 2.6 †, 3.0 † |
| `deep`, 300 | 49,983 | 11.1, 27.2 † | 1.9, 2.1 | 5.7, 5.6 | 21, 20 | 13.9 †, 0.99 |
| `storm`, 200 | 124,054 and 137,327 | 19.1, 21.4 | 7.7, 8.2 | 26.9, 15.6 | 565, 50 | 4.1, 3.1 |
| `fifty` at once, 100; none refused | 49,705 | 17.8, 32.4 | 12.4, 21.3 | 10.1, 2.4 | 11, 8 | 0.70, 0.44 |
| small questions beside those | | 0.041, 0.290 | 0.037, 0.144 | | | |
| `absent`, 300 | 83 | 0.091, 0.119 † | 0.041, 0.105 † | 0.30, 0.14 | 4, 3 | |
| `everyday`, 64 | 79 | 0.163, 0.671 † | 0.063, 0.251 † | 0.31, 0.08 | 5, 3 | |
| `hot`, 64 | 47 and 33 | 0.49, 1.38 † | 0.14, 0.30 | 2.5, 0.9 | 6, 5 | |
| `quarter`, 200 | 18 and 13 | 0.30, 1.81 † | 0.11, 2.36 † | 0.26, 0.10 | 6, 5 | |

**Worse than 0.5.0, and not traced.** The share of answers with neither the cause nor a lead was 8% against 1.3% in `quarter`, and 1% against none in `everyday`. In `storm` it was all three against none:
the judge let them pass as ended at a liar or diverted by one. Each storm is another, and each release has its own benchmark, so these may be chance.

`old` with its default flags did not end within 240 s in either build, nor within 110 s on 6 nodes. So day 29 was not timed. The script's rows `beside`, `table` and `dead` were not run either.

## Tables and links

`33e38d5e`, one run each on the idle machine. The other two columns ran on 8 cores of a machine with a load of 10 to 135.

| | 0.5.0, busy machine | `4ef9e61f`, busy machine | `33e38d5e`, idle |
|---|---|---|---|
| `get` of 9,700 busy routes; 8 nodes at the full rate, seed 4711 | partial after 61 s | 44 s; partial after 64 s | 4 s, 55 MB, 46 round trips |
| `get` of a million inputs | nothing after 42 s | nothing after 42 s | 14 s |
| `link`: `effects` of one, 16 nodes, 1,000 prefixes | not run | partial after 104 s, with seed 6100301 | 10.8 s, 22 s of CPU, 44,286 vertices |
| One connection, changes a second | 20,599 | 245,284 | not run |
| A fast writer's longest wait for a confirmation | 18.9 s | 2.1 s | not run |

On the busy machine the mended `get` took 12 and 17 s for the routes, and 13 and 35 s for the inputs. [The decision](../decisions/long-reads-and-long-tries.md) has the changes.

## On the busy machine only

| question | result |
|---|---|
| `wide --nodes 100 --rate 200 --seed 6100101`, load 100 to 270 | `4ef9e61f` answered all three, in a median of 22 s. 0.5.0 took 75 s, and two of its answers were partial. |
| `effects` of a dead node with no tuple; `4ef9e61f`, 16 nodes at 2,000 events a second, seed 6100301 | Partial after 66 s, with 164,000 vertices and 57 s of CPU. Each message that had stood is a start. |
| `incident --beside-wide 3 --nodes 32 --rate 200 --qps 3 --seconds 15 --window-s 20 --seed 6100209`, `c6290764` | 45 small questions had a p50 of 40 ms and a p99 of 240 ms. The wide ones took 3.5 s. None was wrong. |
| `why` of the hottest prefix of those 16 nodes, over 10 s | 0.6 s, 2.5 MB |
| `why` of a prefix that flapped for 34 minutes; `c6290764`, `lab up --nodes 5 --rate 2500 --prefixes 3 --seed 6100501` | Partial after 22 s, "too large to follow". The node's three routes had changed 730,000 times, and a question reads 100,000 changes of one tuple. So the goal of an hour in 5 s is out of reach. |
