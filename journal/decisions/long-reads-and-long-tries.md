# Long reads at a node, and long tries at the verdict

[The run report](../runs/large-questions.md) has the commands. Unless it says "idle", a figure is one run on a machine with a load of 70 to 200 for 32 cores, so trust counts and CPU time.

## `get` of a whole table

**Problem.** `get` of a million inputs gave nothing after 42 s. A busy table of 10,000 routes took 44 s in one run, and ran out of time in another.
The asker's debug log showed one task that was asked again and again. Each reply took 3 s, and some brought only 25 KB.

**Causes.** A table's records were read in the order of their keys, and a snapshot has them in the order of the log. So each record cost a descent, to a page that the node had just dropped.
The read then outlasted the 3 s after which a node sends what it has. The next request started the task again, and used its 3 s to get back to the same place.

| change | what it does |
|---|---|
| 128 records or more are read by position, and the last leaf of copies is remembered | Before, each record took a descent. Now 2,000 take under 1,000 visits to pages. |
| A part lasts at least twice as long as it took to find its first 16 KB | A task that restarts costs at most three times its length. Before, there was no bound. |
| A reply may grow to 12 MB, with the pages that the asker names | Fewer restarts for a very large table |
| A list and its check are asked for together | One pass fewer at the asked node |

They went into one build, so their times are known only together. The same pages are read, and the same checks run. The busy table kept its digest.

| same logs | before | after |
|---|---|---|
| A million inputs | no tuple, 11 round trips, 42 s | all of them, 6 round trips, 13 s |
| 9,681 busy routes: wait; the asker's CPU | 44 s; 9.3 s | 17 s; 7.0 s |
| The same: the nodes' CPU | 47 s | 36 s, of which half went to replays after a restart |

**Not built.** Whole blocks, as for a large job's coordinator, would by estimate take two to four times the bytes. To check a peer's whole table, and not each relied key, costs about the same on 8 nodes and far more on a large fleet.

**What is left.** On an idle machine the busy table takes 4 s, against a goal of 2. It is 78,000 tasks in 36 to 57 round trips, and each runs at the node and again at the asker. A request with one long task still counts as small, so witnesses are asked to do the same work.

## `effects` of a link

**Problem.** On 16 nodes with 1,000 prefixes, one link's effects are 56,000 vertices, and took ten tries at the verdict. Setting up the same models again was 29% of the asker's CPU.
Three tries lacked no finding, and were lost all the same: each had met one more lookup in the fleet's notes. A `wide` answer lost one try in that way.

| change | gain, on the same logs and with the same digest |
|---|---|
| A long try waits for notes, as it does for findings | No try is lost for notes. There are eight tries for ten, and one of 10 to 12 s for three. |
| The trial without the root is kept for each state of its past | Each repeated state saves a set-up of 0.9 s. The last try may pay for one again. This was not timed apart. |

The question took 67 s before in a release build, and 40 s after in a debug build. A notary that withholds or alters pages still costs another try and leaves the same gap, which a test pins.

**Wrong guess.** That the nodes spent ten times the asker's CPU on a `wide` question. Much of that was heartbeats: after a shuffle, a message stands on nearly every pair of workers, and 100 idle nodes took 3.5 cores.

**What is left.** The rest of the profile is flat: 375,000 checks, and about 0.5 ms of CPU for each vertex.
