# Release 1 against `7e68cdf`, side by side

`incident` went from an infinite p99 to 122 to 338 ms, and a storm moves a third of the bytes. `everyday` costs the gateway 38 to 61%
more CPU, and `deep` is 13 to 29% slower. `wide` shuffles move more bytes in about the same time. Recording costs the same.
Questions about day 29 now take longer than recent ones, which they did not in release 1.

## Method

The tag `incident-baseline` (`98b62a1`) is release 1 (`61cdbc7`) with the lab's code from `b58e5d9` and the benchmark's fixes from
`4a6704b` and `5c00f44`. Nothing outside the lab differs. It replaces `2dffb57`, which earlier files name and which is no longer in the repository.

Both were built with `cargo build --release`, and took turns on an otherwise idle AMD EPYC virtual machine of 32 cores and 126 GB.
Nodes, gateway and client share those cores. One workload ran at a time, with no warm-up. The seeds `S` were 83001, 83002 and 83003, and cells
list the runs in that order. Each benchmark also got `--seed ${S}K`, where K is its place below, from 1 to 7.

```sh
inquest lab up --nodes 64 --rate 20000 --liars 5 --seed $S       # on disk
inquest lab bench record --seconds 10
inquest lab bench everyday --gateway --seconds 10
inquest lab bench incident --window-s 10 --seconds 10
inquest lab down

inquest lab up --nodes 320 --liars 5 --seed $S                   # in a memory file system
inquest lab bench deep --rate 300 --repeats 3 --seconds 5
inquest lab bench wide --repeats 3 --seconds 5
inquest lab bench absent --repeats 3 --seconds 5
inquest lab down

inquest lab up --nodes 110 --rate 1000 --liars 5 --seed $S       # in a memory file system
inquest lab bench wide --shape storm --repeats 1 --seconds 5
inquest lab down
```

- The targets are for 2,400 nodes at the full rate, with windows of a minute. These fleets are smaller, and the two larger ones carry a light
  load. A figure within its target here does not show that the target is met.
- A seed gives both builds the same topology. Release 1 has fewer kinds of lie, so some liars lie differently. All three of the 64-node cluster's
  liars are the same only under 83002.
- Release 1's first run waited 47 s for the host's CPUs. The other five waited 2 to 19 s.
- In every run that ended, the four counts that must be zero were zero, and every saved answer checked offline. Only release 1's `incident` had wrong answers.

## `incident`: 64 nodes, 500 questions at 50 a second

| | release 1 | `7e68cdf` | target |
|---|---|---|---|
| p99, ms | infinite in all three | **338**, 137, 122 | 250 |
| p99 of any answer, right or wrong, ms | 20,440, 12,028, 11,470 | 338, 137, 122 | |
| p50, ms | 6,146, 3,406, 2,787 | 41, 40, 31 | 50 |
| verified the cause, % | 91.2, 75.6, 91.4 | 99.2, 99.0, 99.2 | 98, with leads |
| showed it as a lead, % | 0, 0, 0 | 0, 0.6, 0.8 | |
| neither, % | 8.8, 24.4, 8.6 | 0.8, 0.4, 0 | |
| wrong | 37, 95, 41 | 0, 0, 0 | 0 |
| gateway's CPU for a question, ms | 182, 161, 183 | 22, 17, 15 | |
| median round trips | 6, 5, 6 | 2, 2, 2 | 12 |
| median vertices | 28, 31, 26 | 23, 18, 18 | |
| median logs read | 43, 38, 41 | 34, 36, 36 | |
| median KB | 272, 208, 191 | 73, 79, 68 | |
| recorded a node a second | 18,774, 17,897, 18,304 | 17,947, 19,355, 16,161 | 20,000 |
| nodes' CPU, µs an event | 15.4, 15.2, 14.5 | 15.5, 14.9, 14.7 | |
| horizon at worst, s | 2.3, 2.2, 2.3 | 2.1, 2.4, 2.0 | 10 |

Release 1's waits are probably mostly queueing: its gateway needs 8 to 9 cores beside the nodes' 18. It has no leads, and 54 of its 95 wrong answers under 83002
lacked one. Its other common failure was to verify no cause like the planted one. The judge's allowance for an earlier burst (`128f3af`) cannot apply
to it, since its answers have no bursts.

The run that missed 250 ms had the liars `stonewall`, `random` and `hide-withdrawal`. It was not traced.

## `everyday --gateway`: 64 nodes, 500 questions at 50 a second

| | release 1 | `7e68cdf` | target |
|---|---|---|---|
| p99, ms | 945, 156, 165 | **715**, 178, 202 | 250 |
| p50, ms | 65, 48, 45 | **93, 52, 48** | 25 |
| verified the cause, %; no leads | 96.6, 98.0, 100 | 97.0, 98.6, 100 | |
| gateway's CPU for a question, ms | 41, 36, 35 | **67, 53, 48** | 5 |
| median round trips | 5, 5, 4 | 4, 4, 4 | |
| median vertices | 57, 56, 65 | 50, 57, 65 | |
| median logs read | 42, 41, 41 | 50, 54, 55 | |
| median KB | 176, 134, 145 | 229, 191, 212 | |
| recorded a node a second | 20,462, 19,310, 19,542 | 19,290, 20,830, 20,119 | 20,000 |
| nodes' CPU, µs an event | 13.7, 11.6, 11.8 | 13.5, 12.4, 12.9 | |
| horizon at worst, s | 2.4, 2.1, 2.3 | 2.0, 2.0, 2.1 | 10 |

## `record`: 64 nodes

| | release 1 | `7e68cdf` | target |
|---|---|---|---|
| recorded a node a second | 21,060, 20,289, 19,272 | 20,071, 20,144, 19,850 | 20,000 |
| CPU, µs an event | 11.6, 9.6, 9.1 | **9.7, 10.3, 10.8** | 2.5 |
| disk, bytes an event, one copy | 15.9, 15.0, 14.6 | **14.8, 14.5, 15.3** | 8 |
| the same, all copies | 64, 61, 59 | **59, 59, 61** | 32 |
| sent by a mean node, MB/s | 1.81, 1.26, 1.17 | **1.21, 1.22, 1.24** | 1 |
| memory of a mean node, MB | 135, 135, 134 | 135, 127, 130 | 150 |
| memory of the largest, MB | 222, 244, 218 | 221, 220, 214 | |
| delay of a message, p99 ms | 72, 56, 57 | 59, 53, 58 | 60 |
| confirmed write, worst of 50, ms | 340, 112, 279 | 59, 56, 103 | 150 |
| horizon at worst, s | 2.5, 1.9, 1.9 | 1.9, 2.0, 2.0 | 10 |
| probes that verified the cause, % | 97, 95, 100 | 97, 95, 100 | |

## Large questions: 320 nodes, 16 liars

Each run asks three times with nothing cached, and **every answer verified its cause**. Jobs ran on 300 workers, and 10 to 13 liars could run tasks.
The rate is a sample of about 5 s, which is half a cycle of the bursts. `deep` adds 20 ms to each round trip.

| | | release 1 | `7e68cdf` | target |
|---|---|---|---|---|
| `wide`, 48,000 vertices | worst wait, ms | 1,120, 1,388, 1,015 | **1,295, 955, 1,161** | 500 |
| | median wait, ms | 674, 1,135, 801 | 1,211, 905, 1,103 | |
| | MB | 8.3, 7.2, 5.0 | 11.1, 10.0, 9.5 | 25 |
| | round trips | 28, 11, 8 | 10, 8, 9 | |
| | logs read | 303, 301, 306 | 320, 320, 320 | |
| | offline check, ms | 488, 405, 558 | **580, 370, 757** | 250 |
| | saved answer, MB | 25, 25, 23 | 29, 30, 29 | |
| | recorded a node a second | 320, 613, 371 | 298, 216, 204 | |
| `deep`, 50,000 vertices | worst wait, ms | 1,128, 1,202, 1,086 | **1,453, 1,369, 1,227** | 1,000 |
| | median wait, ms | 1,114, 932, 1,009 | 1,412, 1,245, 1,162 | |
| | MB | 5.4, 5.2, 4.5 | 8.6, 8.5, 7.2 | 25 |
| | round trips | 18, 18, 17 | 21, 18, 20 | 25 |
| | logs read | 301, 301, 301 | 319, 319, 306 | |
| | offline check, ms | 480, 466, 427 | 594, 530, 435 | |
| | saved answer, MB | 23, 23, 22 | 28, 29, 26 | |
| | recorded a node a second | 469, 208, 306 | 395, 292, 109 | |
| `absent`, 5,720 vertices, 320 logs | worst wait, ms | 125, 135, 124 | 140, 160, 191 | 1,000 |
| | median wait, ms | 105, 127, 105 | 104, 98, 159 | |
| | MB | 2.5, 2.4, 2.2 | 2.6, 2.5, 2.6 | |
| | round trips | 6, 6, 6 | 9, 9, 9 | |
| | offline check, ms | 81, 90, 101 | 97, 87, 101 | |
| | saved answer, MB | 4.9, 4.8, 4.6 | 5.9, 5.4, 5.4 | |
| | recorded a node a second | 328, 230, 398 | 287, 277, 641 | |

## A withdrawal storm: 110 nodes, 5 liars, one question

| | release 1 | `7e68cdf` | target |
|---|---|---|---|
| wait, ms | 1,716, 2,139, 2,280 | **862, 1,399, 1,350** | 500 |
| verified every loss | no, yes, no | no, yes, no | |
| vertices | 35,836, 38,806, 34,208 | 11,265, 35,339, 28,278 | 50,000 |
| MB | 37.2, 36.9, 35.9 | 5.3, 13.1, 10.8 | 25 |
| round trips | 128, 125, 125 | 20, 38, 40 | |
| offline check, ms | 1,390, 1,752, 2,120 | **366, 723, 585** | 250 |
| saved answer, MB | 58, 64, 59 | 13, 38, 27 | |
| recorded a node a second | 566, 648, 632 | 811, 683, 1,117 | |

Only the second pair compares like with like. In the others a liar stopped or diverted the trail, and the first answer of `7e68cdf` is a third of the size of release 1's.

## `recover` and `old`, at `aa69ed2`

These took turns in the same way, before `7e68cdf` existed, with `S` from 82001 to 82003.

```sh
inquest lab bench recover --nodes 64 --rate 20000 --repeats 3 --seed ${S}1
inquest lab bench old --seconds 4 --daily-s 5 --repeats 1 --seed ${S}2
```

| | release 1 | `aa69ed2` | target |
|---|---|---|---|
| restart until recording, worst of 3, s | 1.49, 0.85, 1.43 | 1.82, 1.48, 1.56 | 3 and a seal |
| the median, s | 1.37, 0.80, 0.61 | 1.65, 1.27, 1.26 | |
| of 6 questions, verified the cause | 4, 6, 6 | 3, 6, 6 | |
| recorded a node a second | 29,044, 19,280, 17,420 | 15,829, 16,206, 15,119 | 20,000 |

I gave `old` 110 s, which was too little: it takes 106 s or more, and two runs of each build were cut off. The two that ended have different seeds. Both had
20 nodes and 200 questions of each age, and all verified their cause.

| | last minute, p50 and p99, ms | day 29 | ratios; the target is 1.5 |
|---|---|---|---|
| release 1, 82001 | 45, 102 | 42, 68 | 0.93, 0.67 |
| `aa69ed2`, 82003 | 68, 200 | 101, 282 | 1.50, 1.41 |

I then ran the same `old` on four cores of a busy machine, where waits are noisy. Again every answer verified its cause.

| | last minute, p50 and p99, ms | day 29 | ratios |
|---|---|---|---|
| `7e68cdf`, 82001 | 36, 135 | 75, 156 | **2.06**, 1.15 |
| `7e68cdf`, 82002 | 34, 200 | 766, 1,897 | **22.4, 9.5** |
| `7e68cdf`, 82003 | 68, 181 | 105, 264 | **1.55**, 1.46 |
| release 1, 82002 | 41, 121 | 41, 110 | 0.99, 0.91 |

**Old questions have become dearer than recent ones, and miss the target at the median.** Noise cannot explain all of it. Under 82002 the median question
about day 29 moved 600 KB in 9 round trips, and one about the last minute 257 KB in 6. Release 1 moved 224 and 221 KB, in 4 each. The cause was not traced.

## The rehearsal, at `1a8720b`

One run of the first set of commands, with seed 81001. Shares are those that verified the cause.

| | release 1 | `1a8720b` |
|---|---|---|
| `incident`: p50, p99, gateway's CPU, ms | 606, infinite, 106; 88.8%, 50 wrong | 29, 126, 16; 99.4%, and 0.6% as a lead |
| `everyday`: the same | 55, 221, 38; 100% | 52, 164, 52; 99.8% |
| `record`: µs an event; confirmed write, ms | 10.2; 282 | 10.4; 59 |
| `wide`, `deep`, `absent`: worst wait, ms | 1,092, 1,140, 173; 100% | 1,390, 1,375, 342; 100% |
| storm: wait, ms; vertices; round trips | 1,174; 16,519; 58; not verified | 2,284; 31,809; 35; not verified |

## Not run side by side

`incident` from a cold command, with a dying machine, with a silent quarter or beside `wide`; 50 `wide` at once; a gateway's highest rate; `why --last`;
recovery from overload; and the time to prove a lie.
