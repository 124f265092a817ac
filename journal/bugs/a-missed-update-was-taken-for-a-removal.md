# A missed update was taken for a missed removal

**Found by** an independent test of the fixes to observed tables. `why-not --gone` of a key said `sent_not_received` where a copy had only missed a new value. The key would have stood anyway.

**Cause.** Any tuple that had outlived its grounds was the cause, whatever was asked.

**Fix.** The rules are run for the key of each stale tuple. The values that they give are passed down to the asked node. If all that it holds would still match, those tuples are no cause,
and the search goes on to the grounds of their new values. Testing the asked pattern in place of the held tuple would have mended only the asked node, and missed a condition that the new value fails.

**Test.** `a_missed_update_keeps_a_key_only_if_the_new_value_would_end_it`, seen to fail before the fix.

**Cost.** One more run of the rules for each stale tuple and each that rests on one, on pages that are at hand.
