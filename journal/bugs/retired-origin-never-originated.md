# What a retired node withdrew was "never originated"

**How it showed.** A prefix was put and dropped at a node, which was then retired or quarantined. `why-not` elsewhere said `never_originated`, complete.
If the prefix still stood, it said `sent_not_received`, where 0.2.0 had said `withdrawn`.

**Cause.** No absence leads to an excluded node, and the last look round the fleet asked only active ones. A reset by the roster counted like one after silence.

**Fix.** That look also goes to each node that the asked log's rosters excluded within the lookback, and reads its log as far as it goes. So does the search for the
prefixes of an address, and any why-not through a rule that takes a message from anyone. A reset by the roster stands for `withdrawn`.

**Tests.** `check/tests/lies/departures.rs`, and `a_retired_origin_still_explains_what_it_withdrew` on real processes.

**Cost.** While an excluded node's log cannot be read, such answers are partial, until the lookback has passed its end.

A readmission [could still change](readmission-changed-the-past.md) such an answer.
