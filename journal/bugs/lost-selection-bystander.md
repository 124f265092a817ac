# A lost selection was blamed on whatever last touched the winner

`why-not` followed the trigger of the winner's record. That could be a failure since mended, or a rise in the winner's own cost.

The first causes are now what the loser had when it last won, or an earlier value with which it would win. Then come the inputs that the
winner rests on and the loser does not, newest first. A value that the winner took after it was already ahead is left out. Each side costs
one vertex for each tuple that it rests on (`verdict/absences/contests.rs`).

Test: `a_selection_is_not_lost_to_what_was_undone_or_helped_the_loser`.
