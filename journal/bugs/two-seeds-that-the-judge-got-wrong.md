# Seeds that the simulator's judge got wrong

**58007614: a gap with no cause.** Four of five nodes refuse all questions. The fifth, the only correct witness of one of them, has a full disk for 8 s and is replaced.
An owner tries such a witness again within 8 s, but the run asked 2 s after healing, when only liars held the sealed head. The gap was true.
The judge has no new excuse: the run now demands that the witness is taken back, and then wants complete answers as before.

**91000314: a cause that hangs from a false step.** A liar logged an input that already stood. That falsifies nothing, and is among the departures that prove no lie.
`why` about the repeat shows the first record as its cause, which is right. The judge knew no link between two records of one value, and now accepts one if the key had
no other value in between. Seed 91001598 is the same for a route that a correct node renewed.
Seed 91002706 looked alike, but there [the answer was wrong](a-repeated-retraction-as-the-change.md).

**Test.** The seeds, in `seeds_of_a_sweep_that_once_showed_something_false`.

**2300006211: a `get` without a liar's send.** The liar ignored an offer, and so withdrew its own. The offer was withdrawn 130 ms before the instant asked about, and the liar logged no flush
in between, so the lawful run still had the send. The honest run that looks the same flushes at once. The judge allowed that for absences and lists of changes, and now for `get` and `find`.
A change to the links has since moved the seed off this case, so it was confirmed on the earlier code and is no test.

**1944165345: a send that was `verified`, and later `faulty`.** An independent tester's sweep found it. An equivocator logged one offer and signed another, 2 ms before the horizon.
Its receiver logged the batch 1 ms after its own sealed log ended, so under the first seal no correct node's log had anything against the send. The later answer named the liar, as new evidence must.
The judge knew only of late evidence about messages to a liar. It now also accepts a faulty send whose disproving batch is in the later seal and not in the earlier one.
`a_false_batch_that_was_sealed_after_the_first_answer_is_new_evidence` runs the seed.
An independent reader agreed that the old check contradicted another, and accepted the new one. It is less strict in such runs: once there is new evidence, the judge lets any status fall and the causes differ, as it already did for acknowledgements.
