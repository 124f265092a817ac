# A false date ran `effects` past the seal

**Found by** a sweep of simulator seeds: 20000002701 with `--lie random`.

**How it showed.** With every node sealed, `effects` had gaps with `retry` at correct nodes: "it has sealed its log only up to".

**Cause.** A liar dated a withdrawal six months ahead. `effects` reruns the rules at the last moment of each passing value, and so asked its peers about that date.

**Fix.** It tries no value that ends after the period. A correct node has none.

**Test.** `a_false_date_past_the_seal_makes_no_gap_in_effects`, whose seed failed before.

**Cost.** None.
