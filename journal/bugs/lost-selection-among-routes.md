# A lost selection among routes had causes that did not matter, and lacked some that did

`r-0` and `r-1` both originate a prefix, and `r-2` reaches `r-1` more cheaply through `r-0` than directly. `why-not r-2 'route(PREFIX, r-1)'` listed `r-0`'s origin,
although the way through `r-0` would win without it. The search lists what the winner rests on and the loser does not, and cannot see what would take its place.

Those causes now go through [trials](why-not-missed-a-better-rival.md) (`trials/selections.rs`), along with every change that the route depends on. A trial first empties what rests on
the edited input and then builds it up again, so the replica does not try every dead path.

The first attempt read only the nodes on the two paths, and those that a trial changed. A seeded test that asks about every next hop showed a worse bug, which that attempt kept:
a filter on neither path can keep a better route from the loser, and undoing it is a cure that was not named. Any node can hold such a change, so the whole fleet is read.

The order of the trials' results was wrong here too. Taking away any link of the winner is a cure, and came before the cost rise that made the loser worse. The search's order is kept.

Tests: `a_route_is_not_lost_to_an_origin_that_another_would_replace`, which was expected to fail; `of_a_lost_selection_among_routes_each_cause_matters` in `lies/cures.rs`;
and three in `lies/reasons.rs`, about a replacement that nobody has offered, a dead node and a fleet of 96.

Cost: the question reads every node, as one about a withdrawn route does. It is partial while one cannot be read, unless each of its peers has dropped messages from it in a reset.
On 100 nodes, a debug build and four busy cores, it took 1.7 to 3.2 s, where a `happened` took 1.2 to 1.8 s.
A proposed cause that the work limit leaves untried stays in the answer, with a note.

If no single change cures, an input that the winner needs is named although a third candidate would then take the key. [A later review](lost-selection-beside-a-liar.md) found four more faults.
