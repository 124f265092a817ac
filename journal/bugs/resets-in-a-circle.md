# Resets in a circle

**Found by** a sweep of fresh simulator seeds (9300003719). With no liar, `why` had the permanent gap "too many resets in a row to follow".

**Cause.** The fleet restarted in one millisecond. Behind each reset the answer follows the withdrawal that it kept back, and five of those led round to the first.

**Fix.** The search ends at a send that it has met.

**Test.** `resets_that_lead_in_a_circle_are_no_gap`.

**Cost.** None.
