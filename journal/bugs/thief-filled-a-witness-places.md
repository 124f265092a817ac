# A thief of a witness's old key kept its heads out

**How it showed.** The developer who reviewed the [kept heads](kept-heads-made-false-gaps.md) found it by reading. On real processes, harmless heads under a witness's replaced key filled its places at the notaries.
The true ones were dropped, and a replaced past stayed a complete answer.

**Cause.** Notaries and askers counted places by witness, and told pieces apart by witness, last head and span. The heads count under any of its keys, since a true gap must outlast a rotation.

**Fix.** Places and names go by the witness's key. A notary has eight for each, and gives those under later keys first.

**Test.** `a_thief_of_its_old_key_cannot_fill_the_places_for_its_heads` in `crates/inquest/tests/deploy/replaced.rs`.

**Cost.** Each stolen key can make a notary store eight more pieces for each log that its node witnessed. An asker reads up to 255 pieces about one node, in place of 48.
