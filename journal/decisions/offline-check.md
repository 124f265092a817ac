# The offline check of a wide answer

It took 426 to 461 ms on a quiet box, against a target of 250. Marks between its phases, each with its thread's CPU
time, showed where one thread worked alone. The file had 50,035 vertices from 48 nodes at 10,000 events a second.
The machine was shared, with a load of 55 to 120 on 32 cores, so these are rough, and wall times were useless.

| serial phase | before, ms of CPU | after | what changed |
|---|---|---|---|
| Parsing the answer and hashing it | not timed | 0 | It runs beside the walk, and the hash is of the file's own bytes. |
| Reading the file | 41 to 46 | 22 to 36 | One copy fewer. |
| Finding the proof in the JSON | 14 to 22 | 4 to 5 | It is taken from the end of the file. |
| Decoding the proof | 12 to 14 | 5 to 6 | Base64 in pieces; each log is decompressed by the job that reads it. |
| Handing out tasks | 15 to 19 | 11 to 12 | A job picks its new tasks on its own thread. |
| The verdict's join | 108 to 117 | 53 to 68 | A wide level is expanded in runs. The figure includes this thread's share of them. |
| The digest | 23 to 25 | 2 to 5 | Vertices are hashed in runs of 2,048. |

The join waits for memory: findings are made on other cores, and each is behind a hash table and a pointer.

- My first try ran only the comparison with peers in parallel, which was 40% of the join. The serial rest still took
  83 to 99 ms, so I replaced it with whole runs that are copied over.
- Huge pages: the median of 15 runs went from 473 to 351 ms on 16 threads, but from 474 to 638 ms on 32, and memory
  doubled. Nodes share the allocator's setting, so they stay off.
- Small inline lists of edges gave no gain that I could measure.

What is left on one thread is reading the file, and about 40 ms of page faults and table inserts as the graph grows.

None of this was timed on a quiet machine. On the shared one, `lab bench wide --nodes 48 --rate 0` gave 366 to 540 ms
in eight runs at the end, and one run had given 262 ms when only the parsing had been moved. Five alternating runs of the
whole command, on that version and the last, had medians of 677 and 588 ms. Meanwhile the walk and the page format changed
too, and the check's CPU time did not fall. docs/figures.md has the figure to go by.
