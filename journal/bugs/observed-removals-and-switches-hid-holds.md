# A held removal, or a hold by a plain atom, was not seen in observed tables

**Found by** an independent test of the feeds.

**How it showed.** A deletion waited 8 s at a paused replica: `why-late` blamed the network, `why` omitted the pause, and `effects` of its end was empty. A write that waited for `wire("up")` was missing from all three.

**Cause.** The first fix of holds knew one shape: a new tuple whose trigger ended a match of a `not`.

**Fix.** `observed/account/holds.rs` has both kinds. A tuple that outlived a ground, and went soon after another part of its rule was restored, has that for its trigger. Among plain atoms, the values that a ground shares with the tuple
tell what is carried from what lets it pass. `needs.rs` gives `why` each ground whose value at the window's start would not do. `effects` no longer follows blocks: what a hold delays is always a key's next change, so it reads that.

**Options.** Taking every earlier ground for held would make each route wait for its session. Judging by the asked key, as for derived tables, would give one change different accounts in `why-late` and `effects`.

**Test.** `observed::answers_about_observed_tables_are_true_in_any_system`, in the judge of random rules.

**Cost.** Not timed. A removal that is over 1 s late runs its rules once more. `effects` makes one more lookup for each node and key.
