# `everyday`, side by side with release 1

`inquest lab bench everyday --dir ./b --nodes 64 --rate 20000 --seconds 10`, without a gateway. `2dffb57` (release 1's checker and node) and `3138b7d` took turns, as release builds on an otherwise idle AMD EPYC virtual machine of 32 cores. 500 questions a run.

| figure | 2dffb57 #1 | 3138b7d #1 | 2dffb57 #2 | 3138b7d #2 | 2dffb57 #3 | 3138b7d #3 |
|---|---|---|---|---|---|---|
| seed | 3114265267 | 3237095451 | 996950942 | 674349842 | 3631688813 | 3419019345 |
| p99_ms | 161.5 | 91.1 | 118.5 | 114.4 | 123.6 | 96.3 |
| p50_ms | 32.2 | 31.6 | 26.0 | 33.7 | 24.3 | 29.2 |
| wrong | 0 | 0 | 0 | 0 | 0 | 0 |
| verified_cause_percent | 99.6 | 100 | 99.6 | 95.8 | 99.2 | 100 |
| lead_percent | 0 | 0 | 0 | 0 | 0 | 0 |
| neither_percent | 0.4 | 0 | 0.4 | 4.2 | 0.8 | 0 |
| ended_at_liar_or_outage | 2 | 0 | 2 | 21 | 3 | 0 |
| diverted_by_liar | 0 | 0 | 0 | 0 | 1 | 0 |
| planted_changes_spoiled_percent | 0.24 | 0 | 1.01 | 0 | 0 | 0.24 |
| bytes_median | 172,652 | 227,352 | 143,983 | 245,849 | 142,079 | 203,771 |
| bytes_most | 1,528,867 | 1,903,251 | 1,307,737 | 2,227,079 | 1,684,401 | 1,856,633 |
| nodes_read_median | 40 | 49 | 39 | 52 | 42 | 54 |
| vertices_median | 62 | 45 | 53 | 55 | 64 | 47 |
| vertices_p99 | 409 | 411 | 418 | 429 | 437 | 427 |
| round_trips_median | 5 | 4 | 4 | 4 | 4 | 3 |
| round_trips_most | 25 | 13 | 24 | 15 | 24 | 19 |
| cpu_us_per_event (nodes) | 14.7 | 12.4 | 12.1 | 11.3 | 11.7 | 10.9 |
| node_cpu_percent | 29.3 | 23.2 | 25.2 | 22.7 | 24.4 | 21.9 |
| events_per_node_s | 19,939 | 18,763 | 20,850 | 20,119 | 20,851 | 20,168 |
| wall s | 65.1 | 63.0 | 82.1 | 63.5 | 82.4 | 63.6 |
| host CPU s | 1,062 | 797 | 1,118 | 751 | 1,147 | 754 |
| vCPU wait s | 35 | 5 | 8 | 1 | 2 | 1 |

Every run exited 0, with nothing unanswered and the four must-be-zero counts at zero.

Medians, before and after: p99 123.6 and 96.3 ms (ratio 0.78; the ranges do not overlap, but the 27 ms gain is less than the baseline's spread of 43 ms, so it is not established).
p50 26.0 and 31.6 ms (+21%, inside the baseline's range). Bytes 144 and 227 KB (+58%) and nodes read 40 and 52; neither pair of ranges overlaps.

- The second run of 3138b7d verified only 95.8%: 21 trails ended at a liar or an outage, and none showed a lead. The cause was not looked into; seed 674349842.
- Seeds differ from run to run, so the runs are not paired. The figures compare whole commits, and do not isolate the stronger check.
- This workload printed no figure for the asker's CPU. Host CPU covers the whole run, and two baseline runs lasted about 19 s longer.
