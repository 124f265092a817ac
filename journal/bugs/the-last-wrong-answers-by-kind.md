# The last listed wrong answers, by kind

**Problem.** [Open bugs](../open-bugs.md) had nine seeds of the judge of observed tables, two of random rules, and four leads that had only been read or seen by hand.
Each was staged and traced, and now has an ordinary test in `counterfactuals`.

## Observed tables

| seeds | cause | fix |
|---|---|---|
| 777649, 9200046, 778534 | A ground that its feed had last seen before it went blind was taken to stand. Only the edges from absences were doubted. | Beside a gap, no edge to an observation in doubt passes. |
| 57200290 | The needs of a change counted as tested although its own account was `unknown`. | Nothing passes behind such a change. |
| 57300208, 57300474 | `--gone` called grounds tested that had only stood near the end. A cause that only a guess needed passed, because an earlier value rested on it too. | Neither passes. |
| Read | A tuple that went and came back after its ground had done both was `UNSEEN`, and no effect. | If nothing else accounts for them, the two pairs are linked as a guess. |
| 778706 | A gate's feed was blind at the window's start, so the answer missed that it had been shut, and was complete. | A removal relies on its gates at that time. |
| 777021 | A change that was held up had been overwritten while its feed was blind. | A hold relies on its key until the trigger. |
| 9200375 | A limit that was lifted during a freeze counted as a gate for a removal. | A comparison with the carrier's value keeps no removal back. |
| 778354 | What kept a ground away at the window's end was named, although a later gate had shut the way from there. | Such a ground is not searched again, and the undone cause is untested. |
| 9200040 | Of two values that a condition compares, only the newer was named, although the older fails further up too. | Then both are. |
| 57500518 | A frozen copy got a new source, which then lost its row. The hold was dated from the change of source, so the loss had no effects. | It is dated from the loss. |
| 778806 | Two new values each fitted the other's old one, so no end of grounds was found, and a hold was missed. | They are tried in their order. |

## Derived tables

| found by | cause | fix |
|---|---|---|
| 93000000121 | A route that came back to its old value passed as an effect, because a hunt that the root sets off may return. | That holds only if what took the value away also set off its return. |
| The judge's new check, [below](#where-the-judges-were-wrong) | At a missed deadline only one rule's obstacle was named. | Each that alone was in the way is. |
| 57000000262, 57000000566 | A cure for an address had a needless edit, whose cause then passed. Its own edits were left out only all together. | They are left out one at a time. |
| By hand | An address that fell back twice had the first fallback as its `net_change`. | That goes on to the last burst. |
| Read | Over 16 nodes and with no loop, `never_originated` was said although only linked nodes had been searched. | `not_originated`, with a `LIMIT` line. |
| Read | `why` left out a reset that kept a better offer away, if the link was down both ways. | A `LIMIT` line names the reset. |

The last two say what was not established, and do not find it out. To search every node for an input that no notes tell of costs a log for each.
And a peer that was silent both ways may have been cut off, so to follow it would change a complete answer once it is back.

**A wrong guess:** I first tried 93000000121 with the root alone, without the later changes. In that story all first inputs share the root's millisecond, so that trial had no route at all.

## Where the judges were wrong

In 95000000296 the answer was right. The rules allowed a choice until a deadline, and the judge knew `not_chosen` only for one that they still allow. It now asks its model about that very tick.

The allowances that had no test were each held against [the definition](../../docs/causes.md), and against doctored answers:

| allowance | verdict | now rejected |
|---|---|---|
| A cause before a deadline stands for the clock | **Too wide.** One cause stood for all, and any note of a deadline excused a missing cure. | A bystander, a deadline at no tick or at another, and one of two causes alone |
| A needed change after the burst need only be a vertex | It follows the definition. | No vertex, that change in place of the cause, and a change before the last record as a mere vertex |
| An untested change that lifted a ban | It follows the definition. | The same without its mark, and any other untested change |
| The benchmark: no lead behind a made-up prefix | **Too wide.** The answer's word was enough. | A question about a prefix, and a route with no liar on its path |
| The benchmark: a liar that no correct log reaches | Sound. It goes by the peers' own routes. | One peer that is silent, or avoids the liars |
