# What a why-not names when no single change did it

**How it showed.** Seven reports with rules of the user's own got complete, wrong answers: an unrelated withdrawal, a healthy backend, an ordinary client, the absence as its own cause,
or no cause at all. A leak of ten prefixes past a limit was not named, although a leak of three was.

**Cause.** The search proposes causes on its way down, and the trials only undid *changes*, one or two at a time. So nothing spoke for an input that had always had the wrong value, for many
changes together, or against a proposal where no trial cured. Tables that rest on themselves had no trials even if their rules compared values.

**The rule.** A cause is an input that has a part in a cure which the replica has run. All of this uses the one replica; there is no new rerunner.

| step | finds | in `verdict/absences/trials/` |
|---|---|---|
| Rewind the inputs to before the tuple ended, and spare all that can be | the leak | `together.rs` |
| If no change cures, try the values that the rules have met | the quota, the label, the cluster id | `values.rs` |
| At a failed condition or in a cycle, ask only whether an edit lifts *that* obstacle | the cycle, the misspelt parent | `dead_ends.rs` |
| Build a whole cure edit by edit, for each cause that is still unconfirmed | bystanders where several things are lacking | `planning.rs` |

**Options weighed.**

- *Let the replica make every allowed choice*, so that trials reach `done`. Not built: `place` has values that no rule gives, and a job of 50,000 tasks would be run once for each input.
  Asking about the stuck task alone needs neither.
- *Trace where a compared value came from*, with no trials. Not built: for a cycle it names each `place` beside each `needs`.
- *Run trials for every table.* Not built: a withdrawn route would pay for the fleet's links each time. `needs_trials` now also holds for any rule that compares more than nodes and paths.
- *Replace the search by the planner.* Its sets of edits run out at about six missing inputs, where the search explains a job with thousands.

**Wrong guesses.**

- A rewound set was put first, as the newest explanation. `cures.rs` then had nine answers whose first cause was no cure beside one that was. Only changes to one table at one node now count as one deed.
- Other values were tried beside a plain blocker. That named one more input in a seeded pipeline, and helps nobody. They now count there only if they get past a condition that refused the tuple.
- A new tuple counted for a short count if the tuple came. But a second coordinator also makes a task ready. It has to alter the very condition that failed.
- Rewinding undid each key's last change. A key that came and went since then came back, and spoilt every rewind. Keys now carry their recent history.
- The first rewind that cured was taken. With an input gone, the rules read less, so it missed the change that had ended the tuple. It is repeated while trials read new inputs.
- The planner tried all values of one key before any other key, and ran out. Later values now wait.
- "Unreachable" was said of an input at any other node. Under an election's rules each node needs its own. It is now looked for only if some way does without the local one.

**Numbers.** The random-program judge, from seed 0, found 407 wrong answers in 5,000 questions of all kinds under 0.3.0. With the first three steps, 37 of 1,501 questions, about half of them `--gone`, were wrong why-nots.
With the planner, 42 of 2,502 why-nots were, under a stricter judge.

Tests: `check/tests/lies/reasons/obstacles.rs`, and the examples of `query/tests/counterfactuals`.

**Cost, and what is left.** Planning for every unrehearsed cause of a route made the test of lost selections run for over nine minutes, against 17 s without. Questions about a next hop now do without it.
Halving the planner's sets of edits, and putting guessed values last, gave 3 wrong answers in 402 where there had been 2, so that was undone. Those two lack five or more inputs at once. The planner
finds no cure, and the search's guess stays.

A refusal for a loop was at first taken to need no cause. On 20,000 fresh questions, of which 43 why-nots were wrong, the judge showed a filter that alone had sent the peer's route that way.
Changes are now tried there too, but no other values, since nearly any cost would do.

## The search had to be bounded by its work

The promise check found that `why-not r-9 'advert(_, P)'`, for a prefix that nobody originates, took 30 s on twelve nodes, against 0.2 s in
0.3.0. Each step of the search listed every edit in the fleet, and only trials were charged. Simulator seed 4400000007 went from 3 s to minutes.
These are single runs of debug builds on a busy machine.

| charge for an edit, share of all work | that question | that seed | the judge's fixed seeds |
|---|---|---|---|
| 0, an eighth | 30 s | minutes | 2 finds |
| 8 rows, an eighth | 1.6 s | over 45 s | 2 |
| 8 rows, a 16th in any loop | 0.5 s | 34 s | 2 |
| 2 rows, a 32nd | 0.5 s | 34 s | 3 |
| 8 rows, a 64th | 0.3 s | 2.8 s | 6 |
| 1 row, a 256th in loops through more than four nodes (chosen) | 0.1 s | 2.4 s | 2 |

No one share was both quick and as exact. The judge draws at most four nodes, so **its count says nothing about wider loops**, where a cause that is
not ruled out stays, as in 0.3.0. This is a bound and no cure. The search should be directed by the obstacle, and not try every input below it.
