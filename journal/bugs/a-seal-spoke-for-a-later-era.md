# A seal spoke for the time of a later era

**Found by** an independent test of restores. After a recovery, the fleet was restored again from the same backup, with that backup's rosters. `get` exited 0 without a confirmed write, although the asker's roster had the era.

**Cause.** An asker ranked seals by era, but took one of an earlier era as whole if there was no other. An era's doubts end where it begins, so they did not cover the write.

**Fix.** Under a seal of an earlier era, any time after the next era began counts as rolled back. The verifier decides that from the roster that it trusts, so it holds through a gateway and in `check` too.
An asker first waits for a seal of the new era. `status` says `RECOVER` once such seals have come for 10 s.

**Test.** `a_seal_does_not_speak_for_the_time_of_a_later_era`, written with the fix. The tester's script failed before it, and passes.

**Cost.** An answer about the time between the plan of a recovery and its first seal, saved then, is `UNSURE` offline.
