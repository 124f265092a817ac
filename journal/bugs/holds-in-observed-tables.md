# Holds in observed tables

**Found by** an independent test of the clients.

**How it showed.** A copy was pinned for 8 s, and then took its origin's write. `why` omitted the write, `why-late` had 0.3 s, and `effects` of the write was empty.

**Cause.** Only the nearest trigger was followed, and that was the end of the pin.

**Fix.** If the trigger ends a match of a `not`, the last ground was held up, unless the key has changed since that came. Its trail is followed too. The rules for BGP have no such `not`.

At first `effects` searched to the window's end under any rule with a `not`, which an independent test found to take 18 s for 9,000 later changes. It now follows only the blocks that stood.

**Test.** `a_write_that_was_held_up_is_a_cause_with_its_wait_and_its_effect_but_only_once`.
