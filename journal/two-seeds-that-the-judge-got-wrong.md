# Seeds that the simulator's judge got wrong

**58007614: a gap with no cause.** Four of five nodes refuse all questions. The fifth, the only correct witness of one of them, has a full disk for 8 s and is replaced.
An owner tries such a witness again within 8 s, but the run asked 2 s after healing, when only liars held the sealed head. The gap was true.
The judge has no new excuse: the run now demands that the witness is taken back, and then wants complete answers as before.

**91000314: a cause that hangs from a false step.** An application gave one input twice. `why` about the repeat shows the first as its cause, which is right, and
both are the node's own word, so a correct node logs the same. The judge knew no link between two records of one value. It now accepts one if that value stood all the time in between.
Seed 91001598 is the same for a route.

**Test.** The seeds, in `seeds_of_a_sweep_that_once_showed_something_false`.
