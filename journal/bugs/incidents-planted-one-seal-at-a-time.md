# Incidents were planted one seal at a time

**How it showed.** On 64 nodes at 5,000 events a second, `lab bench incident --window-s 10` was still planting after 80 s. On 0.2.0 the
whole run took about 50 s. Under a time limit of 90 s, it looked as if the questions hung.

**Cause.** A write is now confirmed only once it is sealed. The benchmark made 40 of its writes one after another, so each waited for a seal
of its own. That also stretched the windows of its `why` questions, which end when routing has settled.

**Fix.** Changes to prefixes start 50 ms apart, and evictions start together. None waits for the one before. Planting then took 68 s.

**Test.** `planted_writes_can_share_one_seal`.

**Wrong guess.** That `why-not`, which now asks every node that lacks a route, hung on 64 nodes. Each kind of question took 1 s or less
alone, and 500 of them at 50 a second were all right (p50 0.8 s, p99 9.8 s). On 140 nodes, 25 a second overloaded a 32-core machine.
At 4 a second, 200 of 200 were right there (p50 0.5 s, p99 5.1 s).
