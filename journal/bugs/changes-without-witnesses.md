# `changes` had a gap once a log's witnesses had all retired

A node and then its three witnesses were retired. `history` was complete, and `changes` said "connection refused".

**Cause.** It asked only the holders in the sealed row, which a retired node never renews.

**Fix.** It asks the same keepers as any question, active ones first. `audit` had the same fault, and the same fix.

**Test.** `a_log_whose_holders_have_all_retired_is_sought_at_those_who_took_it_over` covers the list. On twelve real nodes, 0.2.0 gave the gap
and this gave the verified count.

**Cost.** Up to nine more calls for a log that nobody serves.
