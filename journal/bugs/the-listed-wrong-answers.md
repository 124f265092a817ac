# The listed wrong answers, by kind

**Problem.** [Open bugs](../open-bugs.md) had 19 seeds of the judge of random rules, two of observed tables, four sequences, and two wrong causes that were seen by hand.
Each was shrunk and traced. Each kind now has an ordinary test, most in `counterfactuals/examples`.

## Writes that were a gap beside a copy

| sequence | cause | fix |
|---|---|---|
| 56203597 | A witness was replaced, and later stepped in again above a gap. Its new certified row took the place of the one that proved its earlier blocks. A rule kept the old row only if the key had been rotated *already*. | A row stays while a gap lies above it (`lower-rows`). The special case is gone. |
| 56100355, 721997 | The sealed block was damaged, so its copy ended one block earlier, and the survey asked only for links that end at a tail. | It also asks whether a tail under a former key leads to a sealed head. The sound pages prove that. |
| 56201731 | The owner had to go on from below a hole. The blocks above it were listed as a left branch only if they had parted from the log, so nobody kept them. | Any blocks that the era goes without are a left branch. |
| 56304796 | The write did return. The judge asked about the horizon, which still lay inside the loss. | The judge asks about the present, as `get` does. |

721997 had been pinned as impossible. **That was a wrong guess:** the bytes that told the node from a thief were on the disk.

## Wrong answers

| seeds | cause | fix |
|---|---|---|
| 20000400060, 20000400062 | A missed deadline was worked out from a number that had replaced another since. No such deadline ever stood. | What a condition compares with a clock must have stood at the tick, or be the first to come. |
| 80000001680, 80200002228 | A tick that only renewed a tuple counted as a lapse, since any renewal "would have kept" it. | A step that changes no value passes no deadline. |
| 700200239 | An input that gave the tuple by another rule was taken to raise a short count. | The rule that was short must be the one that passes. |
| 10000400272 | Other nodes were searched for an origin only under a loop, and only if no rule ranged over it. The planner never drew a second link at a node. | They are searched wherever a rule takes its senders from inputs, and links to the nodes on the way are tried. |
| 60000100055, 92000000623 | A rehearsed cure spared the trials, although it was older than the tuple or had rivals off the path. | In a large fleet, only one late change spares them, or the two ends of a link. |
| 80100001027 | A peer that fell silent over 5 s before the change counted as dead, although it went on sealing. | A peer that was sealed on time through its silence is followed, so its reset is a change. |
| The same, for `why-not` | The reset was named only if it had dropped that very message. | Any that dropped a message is. |
| 80300002459 | A reset counted as mended only if that came before the burst's last change. | Unless trials need it, it has the same 5 s as an input. |
| 81000002307 | A belief that had no value at either end was pinned, so nothing could cross its link. | It follows its sender if the link is up. |
| 81000003309, 91000000635 | A route or a send passed as an effect only by citing a shared one, or a removal that it overwrote. | If another change set it off, it gets a trial. |
| `lab bench cost --nodes 100 --rate 30`, seed 1 | The value had stood only because a liar dropped a better offer. So the filter that ended it failed its trial, and was left out. | Where no undoing brings a value back, the change that ended it is named, and goes to the test as any other. Here it passes in a cure of three edits. |
| 79000002334 | The prefix that an address fell back on got no trials unless it had changed. | It gets those of the longer prefixes. |
| Observed, 8101083 | `effects` looked past a rule's reach only for what a `not` had held up. | Any single key may be a gate. |
| Observed, 8101886 | A block that came during the window was never named for keeping a tuple away. | It is, if the rule would hold without it. |
| A leak that was filtered again | The cause of every step of a burst was tested. | An earlier step passes only if what it offered still stands, or the last value rests on it. |
| A copy that lags, beside a blip | Once the true cause was out of the rule's reach, the end of the blip opened a new period. | A blip never does. |

## Where the judges were wrong

Each now follows `docs/causes.md`, and accepts an answer only on something that the model or the logs show.

| seeds | it refused | it now asks |
|---|---|---|
| 10000400278, 20000400562 | What came only after a deadline, in place of the clock | That the change decides the tuple with the clock as it was before that tick, that the tick ends that, and that the tuple has not stood since. |
| 91000000323 | `reconnect` as the undoing of a message on that link | That it is the link of that message. |
| 80000001723 | To leave out a loss from before a change that only took back one of the same round | The same as before, for each key with a record after the change. |
| 79000003134 | To explain only the last prefix's spell | Both ends of the spell of the burst's own prefix. |
| 92000000974 | A vertex, in place of a root cause, for a change a tick after the burst | The vertex, and all that was needed by then as causes. |
| Observed, 8101886 | An untested change that had lifted a ban | That it is marked, and did set that off. |

The judge of observed tables now also looks for bystanders among what a partial answer calls tested. **That found three more kinds at once,** in 9 of 3,558 answers:
a block that the blind feed had missed the end of, an undone change beside a gap, and a need that rested on a stale row. Each is now untested.

For `why-not`, a tick or a renewal that a later one has replaced no longer stands in as a cause (94000000424). The judge had put it there itself, and then refused it.

## Cost

`lab bench cost` on 48 nodes gave the same requests, bytes, round trips and digests for all 60 questions, with and without the fixes, and 49.6 against 49.9 ms of CPU.
That build served no notes to the benchmark, so the trials on notes were not compared.

## Rejected

- **No deadline for anything that came after its tick** would have passed all four seeds with no change to the judge. But a request that arrives too late would then be blamed on the clock.
- **A trial for every effect that only cites another** takes the whole fleet's notes under a loop, for each ordinary incident.
