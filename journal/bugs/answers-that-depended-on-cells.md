# Answers that depended on their cells

**Found by** sweeps of simulator seeds, which ask again with other cells. Seven runs had other gaps, leads or faults.

**Cause.** A step's own check asks about its own moments, and so reads records beside it that a cell does not. Each earlier fix taught cells one more of those.

**Fix.** If an answer has a fault, a gap, a doubt or a known liar, and cells acquitted any step, the verdict is built again without cells. From 256 vertices on,
that is only at the nodes concerned. An answer that lacks pages is left as it is. To reopen the cells in place would not do, since the trails and leads have been chosen by then.

That mends five of the seven. In 8250001134 (`--lie random`) and 9300001051 the large answer has no doubt at all: only the single check reads the false
batch beside a step. To read what each step's own check reads is to have no cells, which [takes several times as long](../decisions/cells.md).
Such a liar's steps are checked alone once a witness has proven it, since it is then a known liar.

**Test.** `the_gaps_and_faults_of_an_answer_do_not_depend_on_its_cells`, and `known_issue_a_large_answer_meets_every_lie_that_a_small_one_does` for the rest.

**Cost.** None for a clean answer. Any other builds its graph twice, and may take further round trips.
