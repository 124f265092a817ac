# A fallback lost its conditions

**How it showed.** `why` verified a route that rested on a liar's offer, and named nobody. With no liar, two complete answers had different digests.

**Cause.** The conditions of a fallback were left out if it had gone again. Whether it had was looked up at the end of the sealed log.

**Fix.** They are never left out.

**Test.** `a_passing_fallback_on_a_false_offer_names_the_liar`, in `crates/check/tests/lies/complete.rs`.

**Cost.** An answer about a hunt has the dead path behind each fallback on its trails: 80 to 120 vertices in a mesh of 60 nodes.
