# The waves behind the trail

**Problem.** On 2,400 busy nodes a reply took 31 ms at the median and 93 ms at the 90th percentile, so each wave of requests cost 50 to 150 ms. After its trail and its confirmations, a
median `why` took three or four more waves, and the slowest took twelve. A `why` after a filter also read 64 logs of 0.3 to 0.9 MB each.

**Roofline.** A question needs a wave for its root, two for its trail and one for confirmations. Trials need only the trail, so their first wave could be that of the confirmations.

**How it was traced.** Each finding that a try at the verdict lacked was printed with its caller, for the slowest 2% of 1,800 questions on three recordings.

## Each change's own gain

Each row is one cold question (`lab bench cost --cold`), and gives the wave or the try that the change altered.

| question | change | before | after |
|---|---|---|---|
| After a filter | Notes are held against records, and that listed a minute's batches in order to find the resets. It now asks the directories. A liar whose notes are cut is read in the same way. | 4.5 MB for 71 logs | 1.1 MB |
| After a cost rose | The verdict is tried after the root's reply, and again before the confirmations. The first try asks for the notes, and the second runs the trials. Those go on as if the logs had borne them out. | 12 trips | 10 |
| After a filter | An account whose one finding is pending asks for nothing else. It had asked for all that a dispute takes. | 10.1 MB in that wave | 6.7 MB, with the first row |
| At a liar that ignores its best route | Its own log is tried first, for all four periods in one wave. If that does not give its value, the fleet's trials cannot. | 6 waves | none |
| At a liar, after a filter was dropped | The search for leads no longer waits for the trials' logs. | 18 trips | 13 |
| Behind a dead path that a liar keeps | Trials read the path only up to the first send that has been outlived. | 87 logs, 2.5 MB | 12 logs, 0.2 MB |
| Behind two liars | A lookup behind a false step no longer waits for all others. The search for owed news keeps its lookups, and stops at the first that it lacks. | 38 trips | 26 |
| At a liar, after a withdrawal | Its senders are asked for while its step is still being checked, and a send's batch together with the send. | 18 trips | 14, with other changes to the walk |
| At a liar, after a filter was dropped | The search for owed news asks for all tables at once. The rules had come to them in turn. | 3 waves | 2 |
| Beside a dead node | Its peers are not read if its notes reach into the period, and theirs say that they gave it up. | 129 logs | 106 |

Three changes save only CPU, and the machine was too loaded to time each by itself:

- A change to a link gets no trial of its own if no path over that link could be as short as the value, even at no cost. That takes two passes over the fleet for each end of the period.
- A round whose logs changed nothing takes its results from the round before.
- The model says which belief a route rests on. The rules had been run again at each hop.

## All together

600 questions on 200 nodes, with `--overlaps`, have the same digests, vertices and verdicts. The 99th percentile of their round trips fell from 24 to 17.
600 on 1,000 nodes are also the same, and their 99th percentile stayed at 13.

**The two early tries gain little on these recordings.** Switched off and on, 74 cold routing questions took 7.93 and 7.85 trips, and 218 and 228 ms at the gateway.
Most have a last wave anyway, for an account that is in doubt, and the trials' wave had shared that. After a withdrawal the confirmations leave with the traces, so the second try comes too late.
The answers from 2,400 nodes had few accounts in doubt, and each had a wave for notes, so the tries stay. Their gain there was not measured by itself.

## What it costs

Two more tries at the verdict for each routing `why`. A wave that was asked for ahead is wasted if the logs then contradict the notes.

## Not done

- **Leads straight from the trials.** They would save 7 to 20 trips for one answer in seven. But the lies on a lead's trail would go uncaught.
- **Reading a hidden node's peers only once it matters.** As an origin with free links it nearly always does, so that would add a wave.

## Left

- The aim of 15 trips is not met. Each false step on the way to a lead costs two trips to find the news, and up to five for its trail.
- Behind a hunt that crosses a flapping link and three liars, the leads are followed one at a time: 91 trips.
- The budget of 3 ms for trials and notes is not met. Each new window picks, indexes and compares all links again, and settles the fleet at both ends. That is about 45 ms on 2,400 nodes, on a loaded machine.
