# An interrupted `recover` stopped the sealing later

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` was killed after it had saved its era. The next `roster hold` reported success, and nothing was sealed from then on.

**Cause.** The change took the era along, whose table only the killed command had.

**Fix.** No command but `recover` sends an era that no running node has. The others refuse, and say to run it again.

Saving the table, and sending it with the next change, would be wrong: the cluster may have sealed for days since, and the table would take those rows back. Saving the roster only after sending it could make the root key sign one number twice.

**Test.** `no_roster_change_sends_the_era_of_an_interrupted_recovery`.

**Cost.** A revocation from that folder waits for the second `recover`.
