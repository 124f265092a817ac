# A cell read less than its steps

**Found by** the simulator, which asks a third of its questions again with other cells: seeds 9300001051 and 6600000218, and 8250001134 and 9410010418 with `--lie random`.

**How it showed.** A small answer named a liar and marked its step. A large one with the same step verified it and named nobody.

**Cause.** A cell may acquit only if it reads all that the checks of its steps would. It left out two things.

- A step's own check replays each older condition over whole milliseconds. A cell dropped a condition that it had followed from the cited record on, and so missed a lie just before that record or just after the step.
- A step's own check tests the commitment that each link held at both ends of its span. A cell tested only those at its own two ends, so a forged or misdated one in between passed.

**Fix.** A cell grows to the spans of the conditions that were logged in it, and follows each from where its own replay would begin. For each further commitment that was held at one of those moments, it has an account of that one moment.
If that fails, every step that read the link is checked by itself. The special case for a reset in the same millisecond is no longer needed. A proof that 0.4.0 saved has the pages of the old cells only, so it keeps them.

| option | result |
|---|---|
| Check conditions by position, so that a step reads less | Not built. It names fewer liars, and saved answers lack the pages at the new ends. |
| Give every condition its own replay, in a cell too | Built first: one line. `lab bench wide --nodes 16 --vertices 30000` went from 20 to 28 s of CPU, in one run each on a busy machine. |
| Grow the cell | Kept. The same benchmark took 19 s against 20 s. |

**Wrong turn.** The new accounts first got the sessions of the cell's ends, from a cache that went by peer alone. They then passed a forged commitment. The staged test showed that, and the seeds did not.

**Still open.** A step in the middle of a batch takes its cursor from the receive before it. If that one is altered and of another key, only the step's own check meets it (seed 20000001461 with `--lie random`).
A cell would have to test each batch that one of its steps lies in.

**Tests.** `a_false_commitment_in_the_middle_of_a_cell_is_found`, `a_cell_meets_a_lie_just_before_one_of_its_conditions`, and the four seeds, which failed before.

**Cost.** One signature and one question to the sender for each such commitment, and two searches by time for each millisecond that has a condition.
