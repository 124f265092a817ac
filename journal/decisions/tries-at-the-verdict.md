# Tries at the verdict, and what questions share

## The problem

The verdict is a pure function of findings. When it lacks one it notes that, goes on as far as it can, and is thrown away. On 64 nodes an
incident question took 3 to 32 tries, 18 at the median. Many wanted a task whose pages were already there, and a question whose findings were all
cached took as many tries as a cold one. The client then did it all again, with every guess that the gateway had followed.

The floor is one try for each wave of requests at the gateway, and one try at the client.

## Options

| option | outcome |
|---|---|
| Keep the graph between tries | Not built. Fourteen passes mutate it, and each decides by what the earlier ones lacked, so the answer would depend on the order of arrival. |
| Run the verdict as a coroutine that blocks on each finding | Not built. Starting again is what gathers a whole wave of requests; blocking would send them one by one. |
| Run a task inside the try if its pages are at hand | Built. Only a lack of pages now costs a try. A try does about 2²⁰ units of such work, and leaves the rest to other cores. |
| Send the client the tasks that the verdict used | Built. It runs them on all cores, follows nothing, and reaches the verdict once. |
| Stream pages to the client | Not built. It could hide only the part that the client spreads over its cores: by estimate 5 to 10 ms on 8. |
| Let a long-lived client keep findings | Not built. Commands are not long-lived, so only the benchmark would gain. |

"Used" has to cover all tries. My first version named only what the last try looked at, and the fleet's notes, which one try keeps for the next, were left out.

## Each change's own gain

`lab bench cost`, 64 nodes at 500 events a second, 30 questions, CPU for one as a mean. The machine was shared, and runs of one binary differ by a tenth or more.

| change | gateway, ms | client, ms |
|---|---|---|
| before | 235 | 170 |
| tasks run inside a try, and the client is told the used ones | 174 | 160 |
| signatures are remembered; the client's memory starts empty | 175 | 146 |

I had expected far more at the client. But 95% of the tasks that a walk runs are used, and its tries were cheap beside its tasks.

Later a finding came to name its pages weakly. It had been charged for all of them, although the page cache held the same ones, so one with 50 pages took as much room as hundreds need.
Confirmations are now shared between all windows, and a try that is already lost leaves them to other cores. Over 100 questions the gateway went from 155 and 136 ms to 116 and 131.
But new trials landed in between, and raised a cold question from 156 to 285 ms on these logs, so that is not this change's own gain.

## Not measured alone

- A walk starts with the lies that the gateway has checked already. Before, an answer that showed a known liar was reached twice.
- A proof has only the known lies that its answer rests on, and not all evidence against every node that was read.
- `note_losses` went through every member in every try. It now starts from the nodes that have a loss.
- Notaries are asked for liars once a second and not twice, and at first 155 of 397 and not 243. The oldest list that counts is still 2 s.

## Left

Findings belong to one seal, and a seal is used for a minute at most. After that each log costs one request for its top pages. Fetching those in the background
would save round trips only on the hops that questions share, and most questions start at a node that nobody has asked yet.
