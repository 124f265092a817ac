# Naming what failed to happen

**Problem.** The rules have no clocks, so applications give the time as an input. Every trial then finds, correctly, that the last tick is needed.
A lease that ran out was blamed on the server's clock and on a routine renewal of the healthy successor. A scheduled run that was skipped was blamed on the latest tick.
Both answers were complete, and neither had a cause at the place where something went wrong.

## Options

| option | outcome |
|---|---|
| Declare clocks in the rules (`input clock(…) ticks`) | Exact, but existing rules would keep the wrong answer, and a new keyword needs a new roster format. Not built. |
| Go by the table's name or by its having no key | `load(-> n)` has no key either, and heartbeats are clocks with keys. Not built. |
| Infer it from the log: a key whose number has risen twice in a row | Chosen. It needs no declaration, and reads at most eight records of one key. |

A rising number need not be a clock: usage rises until it passes a quota, and is then the true cause. So the tick is dropped only if the other side of the comparison
had been rising too, and had stayed away for longer than it ever had. A peer's only message is named beside the tick. Each is tested by giving it a higher number.

`why-not` finds the tick at which a condition began to fail by bisecting the clock's earlier values, and asks the rules what else failed just before it.

## Wrong guesses

- The first version dropped every cause under the clock's key. The judge of random rules (seed 10000000046) found a clock that was set back, which ended the lapse, and was dropped with the ticks. Each vertex is now tested by itself.
- A failed condition's `on` lists all that the rule had matched, not what the condition reads. So a full pool looked like a deadline that had not come yet. Now each record is swapped for its later value, to see whether the condition cares.
- The last renewal was taken to be the end of its trail. That can be a new link that only let the one heartbeat pass (seed 79000002496), so it must now carry the number.
- A watermark's wait was counted from when the other sources reached its new value. A source that catches up with the present then seemed to have cost no time. It now counts from when they got as far as the question needs.

## Late events

A feed gave an event with a time that its lease had already covered, and `history` then contradicted a complete `get`.
Rejecting it would end the feed's run for a clock correction of a few milliseconds, and would make a repeated batch harmful.
Looking ahead for late events would let a complete answer change. So the node dates the batch by the end of the lease, and keeps the feed's time in the note.

## Feeds that go stale

`Feed` renews by itself, so a poller that hung kept its lease. Turning that off by default would have made every quiet feed of 0.5.0 partial.
It now learns the pace of an application that polls, and stops renewing when a poll is overdue. Counting every repeated `replace` as a poll left an application that replaces its table on each change with a gap for ever, so only calls that bring no news count. A subscription that dies silently cannot be told from a quiet one; such a feed needs `renews=False`.
