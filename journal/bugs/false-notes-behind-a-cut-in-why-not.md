# False notes hid a cut from why-not

**Found by** reviews of the notes before 0.4.0. A liar left its origin out of its notes. A cut at a correct node then seemed idle, and a clean `why-not` in a large fleet left it out.

**Cause.** `why-not` held beliefs against the model only around filters, and not at all if the notes had no origin. Besides, about 33 liars with one false cost each
switched off the check of disputed links, and only the first 64 suspects were checked, in silence.

**Fix.** Both ends of each link that is down are held against the model, unless the notes of one are unknown. A belief that the model lacks names the nodes whose notes are then checked.
Disputed links are checked whenever the fleet's liars could account for them all. Each check stops at 256 logs with a `LIMIT` line.

To read only the cuts that part the asked node from others would be cheaper, but a liar that also leaves out a filter can make a cut seem bridged.

Still open: notes that make a way seem dearer and change no belief that is read; false costs in a fleet whose links mostly have two costs; and a leader that leaves notes out, which makes answers slow.

**Test.** `an_origin_that_notes_leave_out_hides_no_cut_from_why_not` and `the_only_origin_hides_no_distant_cut_from_why_not_by_leaving_itself_out` failed before. `all_the_liars_of_a_fleet_cannot_switch_the_check_off` is new with the fix.

**Cost.** While links are down, a why-not in a large fleet reads two logs for each, in one more round trip. If nobody serves one, that is a gap.
