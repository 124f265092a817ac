# What a retired node withdrew was "never originated"

**How it showed.** A prefix was put and dropped at a node, which was then retired or quarantined. `why-not` elsewhere said `never_originated`, complete.
If the prefix still stood, it said `sent_not_received`, where 0.2.0 had said `withdrawn`.

**Cause.** No absence leads to an excluded node, and the last look round the fleet asked only active ones. A reset by the roster counted like one after silence.

**Fix.** That look also goes to each node that the asked log's rosters excluded within the lookback, and reads its log as far as it goes. So does the search for the
prefixes of an address, and any why-not through a rule that takes a message from anyone. A reset by the roster stands for `withdrawn`.

**Tests.** `check/tests/lies/departures.rs`, and `a_retired_origin_still_explains_what_it_withdrew` on real processes.

**Cost.** While an excluded node's log cannot be read, such answers are partial, until the lookback has passed its end.

**What remains.** A quarantined node's unsealed last second can be sealed after its readmission, and nothing in the log marks where the earlier seal ended. An input of
that second, never confirmed and never heard by the asked node, then enters the answer. To wait for it would leave every `never_originated` partial after any quarantine.
