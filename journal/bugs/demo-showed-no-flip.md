# The demo's flip was printed as an appearance

The demo says that a route flips, and its answer began with `APPEARED`. The announcement and the cut were 2 s apart, so they made one burst. The demo now waits out the burst,
which takes 5 s longer. `the_demo_finds_its_causes_and_leaves_nothing` in `inquest/tests/lab.rs` checks the word.
