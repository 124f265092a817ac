# An offline rotation cleared a liar

**Found by** a reading of the fix that made `rotate` refuse a proven liar.

**How it showed.** With the root key offline, `rotate` reached no notary and signed. `roster push` then sent the version, and `status` listed no liar.

**Cause.** The check ran where a version is signed, and not where it is sent.

**Fix.** It is part of sending, and goes by the keys of the version in force. A quarantine on top of the rotation goes through.

**Test.** `a_rotation_that_was_signed_offline_clears_no_liar`.

**Cost.** None.
