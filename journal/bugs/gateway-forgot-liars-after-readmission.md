# After a readmission a gateway stopped naming liars

A running gateway never fetched evidence against a readmitted node's new key, and shunned correct notaries for ten minutes.

**Cause.** Offers and evidence were filed by node. Old evidence made new offers look small, and an old offer that a notary rightly no longer
made good counted against that notary.

**Fix.** They are filed by node and key, and a notary's list replaces its last. A prompt reply with nothing under the present key is no
ground to shun, since a notary may learn of a key before or after the asker.

**Test.** `what_was_offered_or_had_against_a_key_says_nothing_of_the_next`.

**Cost.** A notary that offers evidence and gives none costs one call for each listing.
