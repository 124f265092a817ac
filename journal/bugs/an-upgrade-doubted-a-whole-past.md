# An upgrade doubted a node's whole past

**Found by** an independent test of the operator's tools, on real processes. After a restore that 0.3.0 had healed, with one node still waiting, `roster upgrade` signed a doubt
from 1970 for that node. Complete answers about its past became partial for good.

**Cause.** Under roster format 2, a witness lists heads that it kept from before a rollback, back to the log's start, and an asker looks for the last one that the sealed log has.
The upgrade tried only the latest, and otherwise doubted all that the heads span.

**Fix.** It asks the keepers to link every head to the sealed one, and doubts only the time after the last that is proven.

**Test.** `kept_heads_become_a_doubt_only_from_the_last_one_that_is_sealed`, in `crates/inquest/tests/deploy/upgrades.rs`.

**Cost.** Once, one round of calls with up to 80 proofs for each such list.
