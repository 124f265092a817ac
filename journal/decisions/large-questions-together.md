# Large questions: old inputs, long tries, and many at once

All figures are single runs on a machine whose load was 100 to 700 for 32 cores. Trust counts and CPU time, and not waits. Other changes landed between the rows of a table.

## `effects` of a standing input

On 8 nodes under the standard load it took 1 s after 5 minutes, 16 s after 20, and ran out of time after 50. Every flap derives the routes again, so the answer itself grows by
about 180 vertices a minute. The floor is therefore linear. Three things made it worse.

| cause | change |
|---|---|
| To find what superseded a record, each vertex listed all later versions of its key. | A search forward in doubling parts, after one lookup of the last version. |
| A node's cache holds 24 MiB, and such a request reads more, again and again. Getting pages was 64% of the nodes' time. | A request reads from the pages that it holds for its reply anyway, and up to 2 MiB more. |
| Heavy replies counted as late, so all four holders did the work. | See [waits-and-threads.md](waits-and-threads.md). |

| build | minutes | vertices | asker's CPU, s | nodes' CPU, s | MB |
|---|---|---|---|---|---|
| with the forward search | 15 | 2,676 | not taken | 31, from a profile | 22 |
| and cells, directories and the question's own pace | 26 | 4,668 | 9.3 | 47 | 39 |
| and the held pages, and the later page format | 14 | 2,561 | 3.1 | 9.1 | 18 |
| the same | 21 | 3,770 | 6.4 | 28 | 29 |

**The cost still grows faster than the answer**, at the nodes most of all, and I have not found why. The case of 50 minutes was not run to its end, and may well still fail. An input that has stood for days will have too many past effects for one answer, and need a shorter `--lookback`.

## The last tries at a large verdict

`why` of a job of 5,101 tasks on 32 nodes has 101,357 vertices. It took 11 tries after the first. Six of them lacked only 1 to 128 findings each, and the last seven took 3.5 s of 15.

Such a try now waits for each finding that it lacks, for up to half as long as the longest try so far, and only then gives up. At worst that makes a try half as long again.
The same job on a new cluster then took 3 tries after the first, and 11.8 s of CPU where it had taken 17.9. That includes other changes to cells.

Small questions do not wait like this. A try costs them about as much as one request, and waiting would send their requests one by one.

Shared counters and a look at the clock for each page were 8% of that profile, so cores that work on one log now count in batches. This was not measured alone.

## Many at once

Only one question at a time could outgrow 512 MiB, and the others were refused after 50 s. There is now a class of 2 GiB, and the large classes get more places on a machine with
the memory and cores for them: 16 and 10 on 32 cores with 128 GiB.

I considered letting a question pause with its memory when the budget is spent. Fifty that start together would each hold a fiftieth, and then run one at a time. Starting again in the next class
loses at most a quarter of that class's size, and the pages stay cached.

**This is not enough for the target, and fifty at once were not run.** A job of 51,001 tasks has about a million vertices. Before the changes above, one question about it had used 64 s of CPU and 4.8 GB when it ran out
of time. Questions share a run only if they are identical, and large walks keep no findings for others.

## The other verbs

From a cold command on 8 nodes at 2,000 events a second. CPU is the command's, in ms.

| verb | logs of 1 minute: CPU, KB | 14 minutes | 26 minutes |
|---|---|---|---|
| `history --at` | 40, 155 | 90, 794 | 80, 833 |
| `why-late --at` | 40, 172 | 70, 819 | 90, 866 |
| `find` | 70, 150 | 70, 172 | 80, 187 |
| `audit --at` | 130 | 150 | 80 |

The first two grow until their check of ten minutes is full, and then stop. `changes route` is the dearest: 1.4 to 4.3 s of the nodes' CPU, which follows the events in its window. It was left as it is. Logs of days were not timed.
