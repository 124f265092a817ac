# A why-not missed the only change, or led with a cause that cured nothing

Under custom rules, on correct nodes, in complete and verified answers:

- With `best prefer min`, `dear :- best > 3` and `buy :- wanted, not dear`, the cheap offer was dropped. `why-not buy` named three old inputs and
  not the drop, which 0.2.0 named. `why-not dear --gone` and `--gone` about a route's next hop had the same hole.
- An old block on a rival that would lose anyway came before the change.
- The absent partner of an `every` was named, but not the new member. A failed comparison was named, but not the drop that alone failed it.

The cause is one. The search goes down from the question, a level at a time, and cannot see what a value does on its way back up through a
selection, a count or a negation. A special case for each shape, as first suggested, would have left the next shape open.

The part of the computation that the question depends on is now run again, from the inputs and beliefs in the logs (`verdict/absences/replica.rs`).
A change that cures by itself must touch something that this run reads, so undoing each such change in turn finds them all. So does delivering each message
that was lost in a reset. What the search proposed is tried alone and in pairs, and dropped if it helps in no cure (`trials.rs`). If none of it cures, the rest of a cure is looked for among the newest changes. A cure that the search
missed gets a chain of vertices, which are checked like any other.

Tests: `wrong_causes.rs`, and `cures.rs`, which now also asks `--gone` and about values, under generated, counting and recursive rules.

Cost: such a question reads every node that the tuple depends on, and is partial if one cannot be read. For `--gone` about a route's value, that is
the fleet. Other questions about routes and jobs make no trials (`Program::needs_trials`): a route's would read the whole fleet each time, and
a job's would have to guess the application's later choices.

Wrong guesses:

- A value that a rule asks of an input, and that it never had, looked like a cure. Any input can be given the very value that was asked for, so
  it counts only if undoing no change helps.
- Undoing the first value of an input is a cure as well, such as taking a member out of an `every`. If the tuple never stood, it comes after the missing partner.
