# Four faults in the trials of a lost selection

1. A node logs an origin and keeps back its offer. Each trial had every belief catch up with its sender, so that origin won in all of them. To undo the origin that had really won was then no cure,
   and it was dropped as a bystander. A suspect that is no cure is now tried again with the lagging beliefs left as they are (`keep_lag`).
   Test: `an_origin_that_a_liar_keeps_back_does_not_hide_the_one_that_won`.
2. In seed 374 of `of_a_lost_selection_among_routes_each_cause_matters`, a link of the winner was named although a third route would take its place. The one cure was a link that both sides had always rested on,
   which was set aside as part of the set-up. If no change is a cure, the set-up of the nodes that the winner rests on is now tried. The test runs that seed too.
3. On 2,400 nodes with 7,200 changed link costs in the window, the trials ran out of work, and a healthy fleet had a gap. Each emptied all that rests on its node's links, although most change nothing.
   A trial now first lets its edit spread in place, and empties only if that does not settle soon. That answer is now complete, but took 104 s in a debug build on four busy cores, and 12 s with 240 changes.
   It is too slow for a test; the one on 301 nodes guards the shape.
4. `lab bench incident` on 140 nodes with 5% liars gave 2 of 160 answers the gap "it depends on too many changes to try them all". That run was not repeated. A likely cause is that a lagging belief caught up
   without what rests on it being emptied, so that each trial chased dead paths; it is now emptied. Whatever the cause, trials of a lost selection that run out now leave the search's causes and a `LIMIT` line, and no gap.
   Test: `a_change_that_cannot_be_tried_leaves_the_answer_complete`.

The tests are in `lies/reasons/selections.rs`. It also has the hijack that `lab bench incident` once judged wrong on `2ce0cde`, as far as the answer lets it be rebuilt: the loser had the same cost for the new origin,
so both sides rested on that, and the search left it out. The judge was right, and the trials name it.
