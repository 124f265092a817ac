# An obstacle on observed tables is one that stood

**Problem.** `why-not` walks the rules by state, but at the end of each way it asked history: what took the tuple away? That change may have been lifted since, and a second may have come behind it.
It also stopped at the first key that a rule could pick. Six outside cases showed tested causes that were wrong or alone.

## Who says `tested`

`test_causes` in `observed/tested.rs` is the only place that sets the flag for a cause. It now has the last word on time too: for a `why-not`, no cause passes through a trigger that had been undone or replaced by the window's end.

| a later change of the trigger's key | counts as lifted |
|---|---|
| The feed cites the trigger. | No. A configuration's digest is replaced by every later edit, and a worker that returns brings no data back. |
| The trigger's own effects ended it. | No. A prefix limit closes the session, and that takes the leaked prefix away. |
| A ground gets a further value. | No, since that may do what the first did. |
| Any other | Yes. |

A lifted cause is left out if a switch at the same absence stands. Otherwise it stays, marked, as the best place to look.

## Finding the shutdown that stands

| option | cost |
|---|---|
| `not shutdown(…)` in the rule for sessions | `not` reads only its own node, so the far end stays hidden. Fleets keep their rules through an upgrade. |
| A session rests on its other end | A circle, and a further lookup in every trail. |
| Go on past each atom that is lacking | Every session that is down anywhere would be a cause of a prefix that nobody has. |
| **Chosen:** read a switch from the `changed` rules that are there | It needs both rules, one for each value. It works under the rules of 0.6.0, and under a user's. |

A switch does not count if the tuple has come since it was set, because a tap of 0.6.0 leaves a statement stale if the edit was made while it was down.

## Figures

`observed::sweep` on the fresh seeds 88100000 to 88101000 judged 23,504 answers before and after. None was wrong. 3,198 had a gap both times, and the marked ones went from 86 to 87.
So the sweep shows that little else moved, and none of these bugs: its rules have no `changed` atoms, no citations and no key that is picked among several.

## Not done

- The searches still nominate through four lists (`unproven`, `failed`, `guesses`, `passing`), and a cause passes unless one objects. No test adds and drops nominees at random.
- Nothing checks last that no cause is left out. These rules cannot be run forward.
- The lifted shutdown of a `why --from` is marked only if the key went back to its earlier value.
- A session that has never been up is not followed beside another cause, so a shutdown on it is not named then.
