# Heartbeats under a key that had just been replaced

**Found by** a sweep of fresh simulator seeds (9630000526). A correct node's step was unverified: "only a key that r-7 has replaced vouches for it". A history run on real processes had shown the same reason.

**Cause.** Heartbeats are signed ahead, so that links outlast a restart. A peer that was cut off logged two of them under the old key after their signer had
moved to the new one. The verdict allowed an old key for one hold time, and a link can last for three.

**Fix.** A held commitment is void only if its signer had changed its key two hold times before it was logged. A thief gains no more than an honest restart gives.

**Test.** `heartbeats_that_were_signed_ahead_of_a_rotation_count`.

**Cost.** None.
