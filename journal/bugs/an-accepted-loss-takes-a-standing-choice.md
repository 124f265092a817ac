# An accepted loss took a choice that had outlived its causes

**Found by** an independent test of the operator's tools.

**How it showed.** A job's `reduce` had finished, and the output of its `map` was evicted. An idle block was lost in every copy. After `accept-loss`, `finish` and the job's output were gone, and nothing said so.
The same happened to such a choice among the writes that a late keeper gave back.

**Cause.** After a loss the log starts with no state, and every replay convicted a node that logged a choice without its causes. So the choice waited until the rules allowed it, which they never would.

**Fix.** In roster format 6, a node gives such a choice again as its own word: the record has the cause of an input. `get` lists it, and `why` ends there, in the gap of the loss.
That is a lie unless a loss is on record: the log has admitted one before, or the block's roster version has a doubt about it. `Rosters::lets_keep_choices` is the rule, for the recorder, the replay and the evidence.

| way | verdict |
|---|---|
| Give the old causes again, then the choice, and drop them | They are often a peer's messages, which a node cannot make up. |
| Keep the state across a hole that has no records | It mends only idle blocks. |
| Allow it only in the block of the loss | It leaves out late writes, and inputs that have no room in that block. |
| A new kind of cause | About 70 places match on causes, and five encodings. All of them already treat an input as the node's word. |
| Allow it within a span that the seal has as lost | Tighter, but evidence is checked with the roster alone. |

**Tests.** `a_choice_that_has_outlived_its_causes_…` and `such_a_choice_is_a_conflict_until…` in `sim::losses::late_writes`, and `a_choice_without_causes_is_a_lie_in_a_log_that_has_had_no_loss`.

**Cost.** A roster format, since a witness of 0.6.0 would call the record a lie. Until `roster upgrade`, the choice waits under `CONFLICT`, and it returns with the upgrade.
A liar that has admitted a loss, and is named for that, can from then on pass a forbidden choice off as one that it has kept. A choice that rested on a peer's message is given again at once, so it no longer cites that message.
A readmitted node's choices still wait, since a liar may have made them.
