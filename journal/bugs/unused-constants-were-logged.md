# A number in one of BIRD's constants was logged

**Found by** an independent test of the feeds.

**How it showed.** `define noc_passwd = 77100012;` reached the log.

**Cause.** A constant was shown unless its name had a suspect word.

**Fix.** A constant is shown only if a shown statement uses it.

**Test.** `what_is_shown_does_not_depend_on_a_secret_even_one_that_looks_harmless`, which failed before. `a_key_in_hex_is_no_number` now uses its constant, so that it still tests the number.

**A wrong step.** The first fix dropped the test of the name. An independent test of it then got `noc_password` logged by using it. Both tests apply now, and the word may be anywhere in the name.
