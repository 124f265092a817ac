# `why` about an observed key skipped the middle, and did not mark its guesses

**Found by** a review of the manual's limits against the promises.

**How it showed.** A key that fell from a to b to c to nothing had only the first and the last cause, and over a window only the last burst's. An edit of the
configuration, or one of several like flaps, was linked by time alone and looked like any other trigger.

**Fix.** `verdict/observed/bursts.rs` strikes out each run of changes that ends as it began, and explains the rest, for the burst and for the window (`net_change`).
A cause that was undone is left out. A trigger that only time speaks for sets `observed.guessed`, and the screen has a `GUESS` line.

**Left.** There are no trials, so `why` does not name the loss of a backup that the key never held. A window about an address compares only the prefix that changed last.

**Tests.** The last two in `lies/observed/meanings.rs`.

**Cost.** One trail for each lasting step, and one more lookup of the trigger's key for each link. Not measured.
