# The tainted list left out what a lie removed

**Found by** a reading of the manual, which said so.

**How it showed.** After a false withdrawal, `effects` of the liar said that nothing rested on a false step, although its peers had lost their routes.

**Cause.** The list kept only vertices whose tuples still stood.

**Fix.** It also has each removal that follows from a false step in the window, if its key has had no value since. The screen lists those apart.

**Test.** `what_a_false_withdrawal_removed_is_tainted`. **Cost.** None.
