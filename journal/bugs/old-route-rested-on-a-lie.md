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

## The loser still rests on the lie

**How it showed.** One of 2,000 answers on 300 nodes, and one of 750 on 200, did not verify a dropped filter. Neither was kept. Some 2,000 such questions to two recorded clusters were all right.
Of six new clusters of 64 nodes with 14 to 20% liars, two gave wrong answers, and so did a recording of the 200 nodes. All were why-nots. The cluster of 300 could not be recorded again, so it is a guess that its answer had this cause.

**Cause.** The old offer still stands and merely loses, so its way is not read and the liar is not met. By the rules that offer has another cost. So no trial brings the old value back, the filter was dropped as a bystander,
and the answer named the origin or a link, without which the pinned offer wins.

**Fix.** If the tuple has stood and no undoing of what came since brings it back, the trials do not account for it. The causes are then the changes that the winner rests on, from the 5 s before it won.
That left 5 wrong of 257 questions, where there had been 44. Those met a false step on the old way, and found no change since the tuple stood. The trail of its end now gives a lead there too.

**Wrong guess.** I first looked for it in the trials of `why`. The benchmark's line does not name the verb.
