# A send that had arrived was shown as not taken

**How it showed.** A sweep of the simulator found it in seeds 2310100749, 2310102546, 2310112126, 2310120047 and 2310121624, and a developer's random run in seed 3045166976. In the first, `why` verified an equivocator's offer with the note "r-2 had not taken this". `r-2` had taken it, and then a dearer one that the liar signed and did not log. In seeds 2310102510 and 2310120595 the receiver was the liar. Staged with a receiver that had acknowledged the send, the answer was complete and clean.

**Cause.** The rerun took any belief that differed from its sender's last logged send for a send on its way, and never checked the receiver's log for that key.

**Fix.** A send counts as not taken only if its receiver has logged neither it nor a later message of that key. The two logs are always held against each other, which names a liar at either end. Unless they agree, the send is unverified.
That holds for a send from before the burst too. Staging found that a false offer of that age could decide a change with nobody named.

**Tests.** `an_offer_that_an_unlogged_one_replaced_is_not_called_untaken`, `an_offer_that_was_acknowledged_is_not_verified_as_untaken`, `an_old_false_offer_that_decides_a_change_is_named`, and the seeds.

**Cost.** One more lookup and replay at the receiver for each such send that would have made a difference.

**Wrong guess.** The judge's own complaint about 2310102510 was that the burst's trail ended at a lead, which is no false step. Changing the judge for that would have hidden the unchecked receiver.
