# A why-not named what once ended a tuple

`why-not` blamed an old withdrawal, a filter that had gone, or a reset that had healed. Over 32 nodes it never looked at the rest of the
fleet. The cause was the design in [reasons.md](../decisions/reasons.md): it ranked every obstacle that it met at any time in the window, with no
notion of which ones together kept the tuple away.

The rules now give each *way* of deriving a tuple at the end of the window, with all of its obstacles (`Program::ways`). A tuple needs any
one way, and a way needs all of its parts, so the cheapest cure is a shortest path in a hypergraph (`verdict/absences/cures.rs`). The search is
repeated without the causes found so far, which names every change that is enough by itself. Rows that are gone, such as a cut link, and
values that once passed a condition are put back and the rules run again, so nothing depends on the trigger of an old record.

A stopped node keeps a stale offer. A cure through it also needs whatever its sender has withdrawn since, so its reset is not blamed.

There is no short cut for large fleets any more: only asking every node shows that no second origin is filtered. A withdrawn route now costs
two absences for each node and four for each link, 840 on a mesh of 60 where there was one, and one unreadable node makes the answer partial.

Wrong guesses:

- The last record that matched a value is not the one to explain. It is often a dead path that was held for a millisecond. The last one that
  lasted a second comes first.
- Supplying a missing offer is not enough if the route would lose even at its old cost. The winner is then part of the cure.
- What a record cites is not what holds it up: a liar led `--gone` to another prefix that way. The rules are run instead.
- A condition on the values of a missing message has to be taken to pass, and the seeded stories then put a ban on an offer that was too dear
  before the true cure. So the rules are run forward from a cure (`rehearsal.rs`), and one that fails comes last. The same finds an earlier
  value upstream that would pass a condition, although it never got there.

Only one cure of each cost is rehearsed, and a count that is several short is taken to need one more. So a later cause can still be one that does
not help by itself.

Tests: `reasons/standing.rs`, and `cures.rs`, which undoes each change of a seeded story and runs the engines again.
