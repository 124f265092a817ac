# Causes inside a burst

**How it showed.** A filter in the middle of a burst, a withdrawal at the end of a fold, and a withdrawal behind a dead next hop were
nowhere in the answer. Harmless changes before and after them took the blame.

**Cause.** Only the triggers of a burst's first and last change were followed.

**Fix.** Beside those trails, the checker compares states (`queries/trail/difference.rs`). From the old value it goes down to each change
that ends it. From the new value it goes down to each change without which it would not hold, which includes what ended a better candidate.
At each key it runs the rules with some changes swapped back, so negation, counts and preferences need no code of their own. A change that
ended the old value is a root cause. One that the new value needs is too, unless it only undid something or is older than the burst's
causes; then it is only shown. A trail's cause that is neither is no longer a root cause, unless a choice is involved: an application may
have reacted to it. `effects` mirrors this by listing a removal that another change had made less than 250 ms earlier.

**Test.** `crates/check/tests/lies/causes.rs` plays seeded stories of routing on 6 and 36 nodes, the election and a program with
negation, and holds each answer to engines that are run on every subset of the changes.

**Cost.** A `why` also reads the path of the old value and of each rival, and needs those logs sealed to a second after the burst.

**Limits.** Following every dead path of a hunt would read the whole fleet. So where a node heard over 64 passing offers, those that
stood for less than 200 ms are taken as part of the hunt. A change that altered a message is a cause even if the earlier value would have
passed the receiver's test too.

**Wrong guess.** Comparing only the two ends of the burst misses a filter that was set and lifted within it.

**Fixed later.** A better offer that never came, because a node on its way stood still, leaves no record at the node that is asked. `why`
did not show that node, and [now does](an-offer-that-never-came.md).

**What failed.** An edge to the removal that came first can close a circle, which made a healthy answer unverified. It is now only `behind`.

**Later.** `causes-across-nodes.md` has the changes that cancel out, and `searches-that-stop-early.md` the line for a hunt.
