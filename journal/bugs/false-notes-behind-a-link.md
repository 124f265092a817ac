# False notes behind a link

**Found by** reviews of the notes before 0.4.0. A liar left its origin out of its notes, so a cut at a correct node seemed idle, and a clean `why` left it out.
If the liar's row and headers named different notes, two answers about one time differed. And no answer named a node whose notes it had found false.

**Cause.** Beliefs were held against the model only where a filter or an origin seemed idle, not a link. The check was skipped in silence when work ran out.
One hub with false costs for over 32 links switched off the check of disputed links. `compare_with_records` sought no evidence.

**Fix.** Both ends of each idle change of a link are held against the model, up to 256 logs. A belief that the model lacks names the nodes on its path, and their
notes are checked. Past that budget, or without work left, the answer has a `LIMIT` line. Up to 16 hubs are set aside, and checked, before disputes are counted.
Where notes and records differ, `Claim::Misnoted` is tried on that position.

Left open: notes that make a way seem dearer and change no belief at the ends of the idle change, such as a peer's higher cost noted for a link. `why-not` [followed later](false-notes-behind-a-cut-in-why-not.md).
To read the whole region of each idle link would be most of the fleet. Two more have no fix by reading:

- A noted reset that excuses a silent node's gap cannot be proven by its log, since a liar may also log one.
- A liar's input that only some of its directories list is found only by reading every block's own, as its witnesses do.

**Test.** `an_origin_that_notes_leave_out_hides_no_cut` and `a_row_with_other_notes_than_the_headers_changes_no_past_cause`, which were known issues;
`an_answer_that_finds_false_notes_names_their_node`; `a_hub_that_differs_from_all_its_peers_hides_no_other_dispute`.

**Cost.** Two logs for each link that changed for good in the period of a `why` and is no cause. If nobody serves one, that is a gap.
