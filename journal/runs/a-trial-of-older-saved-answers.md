# A trial of saved answers after the checker's split

By a model that had written none of it, on real processes, at `3ad67b1d`.

| what | result |
|---|---|
| 18 answers that 0.5.0 saved: all verbs on routes, beside a liar and a dead node, under rules with a deadline, and on observed tables | All pass `check --roster`. Eight have a `CHECKS` line. |
| Nine of this release, on routes | All pass. |
| 1,751 copies of those files, each with one field changed, dropped or added to | None passes, and none crashes the command. Nearly all fail on their content, before their signature is checked. The proofs were left alone. |

**Five of the 18 true, ordinary answers are marked `UNTESTED`,** since their proofs lack pages that today's tests read: a `why-not` behind a filter, one after a withdrawal, and the observed `why`, `why-late` and `effects`.
That is honest, but offline the mark then says nothing about the cause. In reach of the cluster, `check` searches again.
