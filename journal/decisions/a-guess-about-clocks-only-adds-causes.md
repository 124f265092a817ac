# A guess about clocks only adds causes

**Problem.** The rules have no clocks. Release 0.6.0 took any input that had risen twice for one, removed its ticks from the causes, and called what it put in their place tested, with no trial.
Independent tests found [nine wrong answers](../bugs/a-guess-about-clocks-was-called-tested.md) that came of this.

**What cannot be known.** A disk that fills at an even pace past a threshold that was raised twice has the same records as a clock that passes a lease. No test on the log tells them apart.

| option | result |
|---|---|
| A stricter guess that still removes the tick | Mends the listed cases, where the setting jumped. The disk stays wrong, and so does a setting that is raised by one. |
| A `clock` keyword in the rules | Exact, but a new feature, and no help for rules that are in use. |
| **Chosen:** the tick stays, and the guess adds causes and orders them | A lease's answer has one more line. A wrong guess costs the order, and never a cause. |

**The order.** A renewal goes first only if the clock is steady and the renewal looks like a lease. Otherwise the change that passed the deadline does.

**What the guess still removes.** The later ticks of the same key, whose place the tick at the deadline takes. And the steady renewals of other holders, such as the successor's heartbeat. A trial does show that those mattered, since the
successor would have run out without them. But to name them blames a healthy node in each failover. They go only beside a likely lease of the same table.

**Standbys.** A silence is no change, so no trial undoes it. Two ways to find one were weighed:
- List the keys of the table that went, and follow each one's trail. A search for removed keys is bounded, so a standby that fell silent hours ago would be missed.
- **Chosen:** ask the rules which conditions fail now, or which tuples stand, on a steady number and an older one. That reads only standing records. The tick is then found by bisection. A trial with a renewal decides whether it mattered.

**Wrong guesses.** Under a steady clock, any number that would have kept the step seemed overdue. But a holder that comes back is a steady number that crosses a condition too, and the real clock then "ran out". A sweep found
that. A number with a pace of its own is now raised only by what it has missed.

And `Vertex::before` looked like the value that any record replaced. For an input that replaces another it is empty, so the first test at a deadline dropped `room(0)` where it should have put `room(1)` back.
