# Four large questions that cost far more than their answers

**Problem.** Independent tests of 0.6.0 found four questions that took 20 to 91 s. Each was built again on real processes, and asked from the command line on four cores of a machine that was loaded several times over. Trust the counts and the CPU time more than the wall time.

| question | vertices | before (`daa4e96b`) | after |
|---|---|---|---|
| `why-not --gone` of the last task of a chain of 3,000 | 101,984 | 11 tries at the verdict, 18 s of CPU, 18 to 33 s | 5 tries, 6.4 to 7.0 s of CPU, 3.8 to 7 s; the same answer |
| `why-not` of a job of 20,000 tasks that feed one, with a failed disk | 50,008 | Its trials ran out after 7.3 s of CPU: the cause was untested, with no cure | 7.9 to 8.5 s of CPU, 6.5 to 8 s; tested, with a cure of 5,002 edits |
| `why-not` of a route one hop past the cap of 128 | 902 | 0.6.0: 102 tries, 39 s. Then 6 tries, 112 round trips, 1.3 s of CPU | 4 tries, 14 trips, 0.9 s; the same answer |
| `why` of a queue's head after 4,000 of 5,000 were taken | 4,004 | partial, 3.4 s of CPU | complete, 1.7 s of CPU |

## Each change's own gain

| question | cause | change | gain |
|---|---|---|---|
| chain | A try runs a task itself if its pages are at hand, up to 16,384 of them, and drops what the task leads to. So each try went 480 tasks further, and ran all trials up to there again. | Past eight choices in a row, a large question leaves such tasks to the jobs (`Prover::in_bulk`). A belief's premises lead on to its senders. | 17.7 s to 6.5 s |
| chain | The chain was then followed hop by hop. | The trail has shown all its choices already, so all are asked about at once. | That wave: 2.2 s to 0.7 s |
| wide job | The model found a row by its leading columns only. One output passed over all 20,000 `wants`. An `every` or `count` was worked out whole for each edit that was taken back. | Indexes on other columns, built on demand. An `every` first tries the partner that has just gone. | The trials finish, but in 67 s |
| wide job | Each of 200,000 cells was held against each change of a trial. The asked tuple was worked out whole for each edit. | The changes are sorted by key. The asked tuple uses the same hint. | 67 s to 3.6 s |
| wide job | The cure was copied once for each of its edits, for a test that only `--gone` has. | Not copied. | 0.2 s |
| route | Each cause's earlier values cost a try. The way from each edit to the question was worked out, and then thrown away. | A lost try asks for those of all causes. The way is found only for the best edit. | 1.3 s to 0.9 s |
| queue | A replay kept a key's candidates up to date only if each came from a timeline of one key. So each pop read the whole queue, until the replay's work ran out. | Any timeline will do. | Complete |

## `incident`'s why-nots

Since 0.6.0, each value that keeps a tuple away is [checked back to its inputs](../runs/what-the-first-fixes-for-0.7.0-cost.md). That trace began only at the second try, and went hop by hop. The tests of a job's cure came to one more node at each try.

| `lab bench cost --kind why_not` on 1,000 nodes, seed 7741207: mean round trips | shared cache, 100 questions | `--cold`, 333 | of those, 24 hung jobs |
|---|---|---|---|
| 0.6.0 | 3.9 | | |
| `daa4e96b` | 5.5 | 8.6 | 11.2 |
| An absence asks for the trace itself | 5.5 | | |
| and the node names the path, as it does for `why` | 4.2 | | |
| and a job's premises are read ahead through each `every`, by the jobs and not by the try | | 6.1 | 7.2 |

On 100 and 500 nodes, with seeds that were not tuned on, cold trips went from 6.7 to 5.2 and from 7.9 to 5.6. All 800 answers of those two runs, of every verb, were the same as before.

**What was not won back.** Logs (34 to 83 a question), requests (30 to 57) and the proof (248 to 440 kB) are as they were. The trace replays each node on the value's path, and so asks all peers of those nodes, hubs among them.
That is what shows that no node on the path has ignored a better offer. To follow only what each send cites would read about 13 logs, and would miss that lie.

**A wrong guess.** Asking for the trace earlier gained nothing by itself, since it still took a trip for each hop.

## What is left

- The two jobs take about half a million lookups each, at 10 µs. In a fleet of up to 16 nodes, each task has each node asked whether it has assigned that task too. One lookup for a whole job's keys at a node would save most of them, but the trials find their cells key by key.
- **The chain costs more in a larger fleet:** 1,000 tasks on 40 nodes took 7.6 s of CPU and 10 s, in one run. The trials of a choice's grounds ask every node whether it has assigned the task, which is the likely reason.
  The test of a cure asks only the nodes that were heard and those with a cause (`Runner::speakers`). The same would probably do here, and was not tried.
- The trials run on one core: 1.8 s for the chain, and 3.3 s for the wide job.
- The trials of `why` about a queue still pass over it for each head, which is 1.4 s of the 1.7.
- Just past the cap, the causes are all 256 inputs of the path, marked as untested. One hop further, the refused route is the only cause.
