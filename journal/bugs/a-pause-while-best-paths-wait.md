# A pause while best paths wait

**Found by** `complete_answers_are_true_while_taps_are_paused_and_killed`, in one run of about fifteen.

**How it showed.** A complete `get` about a time in a pause of the tap had the table from before the pause.

**Cause.** While the tap holds unread best paths, it lists the sockets, and packets date no further ones. A pause in those milliseconds went unnoticed, so its best paths bore the time of its end.
The first guess, that an idle BIRD sends late, was wrong.

**Fix.** The stall is measured after that step, and is then a gap.

**Test.** The same one, by chance only. With a prefix that flaps all the time, 5 of 64 pauses gave a false answer before, and none after.
