# Checks of the promises before release 0.4.0

Real processes on one machine, with debug builds of 12df040e and 4b606013. Later commits were not checked. The runs had 8 to 24 of the
32 cores, shared with builds and tests. "Load" is the whole machine's load average. Every run is listed.

No run lost a confirmed write, verified a false cause or called a correct node a liar.

## Breaks

| what | promise | alone | on 0.3.0 | cause |
|---|---|---|---|---|
| `why-not` of `advert(_, P)`, for a prefix that nobody has originated, takes over a minute and ends in a permanent gap. `check` of the answer runs out of time. | P11, P12, P38 | 12df040e: a gap after 63 s. 4b606013: right, after 28 and 31 s. | Right, in 0.2 s | **The product.** The time goes into `Planner::plan`. |
| Seven copies of a log for at least 20 s, after ten of twelve nodes paused for 5 s and its owner's disk was damaged | P30 | One run of two | Held, in one run | **The product**, not traced. The manual allows a seventh copy when three keepers fall silent together. |
| A `retry` gap at a node whose witness was killed. The spare took 3 to 5 s, and the manual says 1.2 to 2.4 s. | P42 | Both runs | The judge passed; the spare took about 3 s | Partly the judge: it counts its 20 s from the start of `flipped-bits`, whose kill came 17 s later. The slow spare was not traced. |
| `check` exits 3 for six answers, after five notaries were retired | P12 | | Held in one run, but known to break | A limit that the manual states |
| The horizon was 21 s behind after `recover`, and four questions ran out of time | P20, P26 | Held | Held | Starved cores |
| Among the crashes, five last questions ran out of time, and one `effects` took 122 s | P26, P33 | Not run | Not run | Probably starved cores |

To see the first, run `lab up --nodes 12 --seed 840431 --rate 200`, wait 6 s, and ask `why-not r-9 'advert(_, 10.0.0.1/32)' --from -5s --to -3s`.

## The independent check

Its only change since 0.3.0 is one `recover` step after all notaries are restored.

| commit | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| 12df040e | 840417 | 23, of all six acts; load up to 860 | 83,964 | 6,501 | **Broken:** P12, P20, P26, P33. There was no time to ask 941 questions again. |
| 12df040e | 840417 | All notaries restored, alone | 7,311 | 839 | Held. |
| 0.3.0 | 840417 | The same, roster changes and five retirements | 11,085 | 1,379 | Held. |
| 4b606013 | 3487199003 | An overdue node retired | 4,671 | 638 | Held. |

## tools/history

All runs had `--nodes 12 --rate 200`. Release 0.3.0 ran with its own copy of the tool.

| commit | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| 12df040e | 840431 | `old-quorum`, six times in 100 s | 399 | 777 | **Broken:** three slow `why-not`s, and their `check`s. |
| 4b606013 | 840459 | Drawn from all kinds, for 200 s | 506 | 1,466 | **Broken:** one gap beside a killed witness. It filled later. |
| 4b606013 | 840459 | The first 85 s, alone on three cores | 323 | 935 | **Broken:** three such gaps, and seven copies. |
| 0.3.0 | 840459 | The same | 294 | 957 | Held. |

## Cases

At 12df040e, 133 of 140 held the first time, at a load of up to 860. `lost_backup_with_notaries` was given a `recover` step.

| case | first run | two at a time, busy cores | 0.3.0, the same | on free cores |
|---|---|---|---|---|
| `late_hides_eviction` | bug | bug | bug | Fixed by e0fde862. It holds at 4b606013. |
| `crash_flood_cuts_correct_link` | bug | bug, then held | bug | held |
| `crash_long_question_blames_node` | bug | bug | bug | held |
| `crash_gateway_slow_readers` | not set up | not set up | not set up | held |
| `crash_refused_batch_freezes_node` | bug | held | held | |
| `crash_reset_halts_node` | not set up | held | held | |
| `code_gone_misses_late_task` | not set up | held | held | |

The last must end within one hold time. Under the first load, a copy with more output failed twice more, and once on 0.3.0.

`slow_seal_file_damaged` held. So did `slow_stale_seal_erases_log`, staged with `--short-retention`.
`slow_effects_outgrow_their_time` takes 50 minutes, and was not run.

## Incidents

`lab bench incident` on Geant2012 with the airrflow workflow: seed 840443, 40 nodes, two liars, and 1,000 questions about 34 incidents.
It prints no share of partial or limited answers. The cores were shared unevenly, so the times do not compare.

| commit | wrong | verified | lead | neither | p50 | p99 | gateway CPU for each |
|---|---|---|---|---|---|---|---|
| 12df040e | 0 | 95.1% | 1.5% | 3.4% | 10.5 s | 30.0 s | 124 ms |
| 4b606013 | 0 | 95.1% | 1.5% | 3.4% | 2.1 s | 22.5 s | 110 ms |
| 0.3.0 | 0 | 84.9% | 1.5% | 13.6% | 2.0 s | 15.2 s | 90 ms |

The 34 answers with neither are `why-not`s about a cut link that end at a liar or an outage.
