# A question went on after its time was up

**How it showed.** On busy cores, `why` over 20,000 computed hops gave no reply in 120 s, though its checks stopped at 60 s. `--save` took twice as long, and questions
at an overloaded gateway waited for over two minutes. A small question whose asker was starved got a permanent gap that called it too large.

**Causes and fixes.**

| cause | fix |
|---|---|
| After the cut, each try at the verdict asked for a few more tasks, only to be told that they were cut. There were eight tries over the whole graph. | A cut log answers for every task at once, and a spent question cuts all logs. So one try follows. |
| A try sorts an account again for each doubt, up to 1,024 times, and for each step that rests on it. | It compares at most 32 million messages, counted in the graph's order, so that `check` stops at the same place. |
| Listed messages were counted after a whole level of tasks, not at all for cached findings, and never offline. | They are counted as each is found. `check` allows twice the asker's limit. |
| A job that waited for its sources did not look at the clock. | It does. |
| Each new start, for more memory or under a newer seal, had another 60 s. | All share 90 s, and none begins after 50 s. |
| A gateway's waits add up, and the work that has had most time gives way to all newer work. | Every request ends at 110 s, with a 503. |
| A short reply is checked on an async thread, but can take seconds. A few of those stopped every timer. | The thread hands its other tasks over first. |
| `--save` checked each partial answer again, in case late pages fill a gap. | It does not for one that was cut and lacked no page. |
| A cut had one wording, without `retry`. | The proof says whether time or size ended a log's check. A small question's gap for time has `retry`. |

**What failed.** At first every gap for time had `retry`. Then `effects` over 50,000 messages in a healthy fleet invited its asker to try again, in vain. Calling every question
of over 16 MiB too large was [wrong too](false-permanent-gaps.md).

**Tests.** `check/tests/lies/cut_short.rs`, and the unit tests of `query/src/allowance.rs` and `gateway/src/deadline.rs`, which run on a paused clock, and of `query/src/lane.rs`.

**Cost.** A request that a gateway would have answered after 110 s is refused. `check` is bounded by work and not by time, so it takes longer than the question on a slower machine.
