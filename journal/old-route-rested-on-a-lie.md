# A why-not about a route that had rested on a lie

**How it showed.** `lab bench incident` on 140 nodes with 5 liars once gave a wrong `why-not` about a dropped filter, and that answer was not kept. The situation was rebuilt in memory: 14 nodes, flapping links,
one change, and one node in trouble. Nodes that are paused, ignore news or send nothing hid no cause. But where the old route had come through a liar that understated its cost, 5 of 352 answers
named neither the change nor, on the trail, the liar. Three of them were complete and verified, and blamed a condition or links that had always been there. One of the later seeds has a dropped filter.
Whether the benchmark met this case is not known.

**Cause.** The question gives the old cost. The search goes up the old path for that value, and ends at the liar, whose rules never gave it. If the liar has sent a true offer since, nothing that the answer reads is false.
To undo the change is no cure under the rules, so the change was no cause.

**Fix.** Each absent value has its last match checked (`as_it_was_falsely` in `queries/absence/ways.rs`). If that does not follow from what it cites, it is a vertex, and its node is named on the trail.
The change that ended the asked value is then a root cause if the cheapest cure takes it as well as the lie, and otherwise a lead. The true cures are searched without the lie, so a liar cannot crowd them out.

**Tests.** `crates/check/tests/lies/reasons/incidents.rs`. The one about cheap offers failed before, and passed on 260 seeds of three changes each.

**What is no bug.** If a neighbour of a node on either path cannot be read, the change is a lead and no root cause: that log may hold an offer which the step left out. The test requires the lead there,
and the root cause if the unread node is further off.

**Cost.** One search of the key's history for each absence that gives a value.

**What failed.** The check was first made only where the search already looked at the last match, which it does not for a send that was withdrawn. And the lie was first named only if it was the cheapest cure,
which it is not if the liar's true offer happens to have the old cost.
