# Later rosters changed past answers

**Found by** a review, with no case. To get cases, the checker's test questions were asked again under the same seal and one more roster version: with ten times the hold time, with more rules,
with no rules, and with one more member. Complete answers differed under the first three.

| later change | what it altered | now |
|---|---|---|
| A longer hold time | A send from before the lookback stopped being `standing`, so the digest changed. If its block had expired, the answer became partial. | Each search goes by the longest hold time that its log's node knew then. |
| A new rule | A why-not read the new rule's inputs, and followed a dead path. | Its slice leaves out a newer program that differs for the asked keys, unless some node was under it at the end of the window. |
| A `not` that is taken out | `why` no longer checked an invented filter, and lost a cause. | Filters are those of the trial's own slice. |
| Any change of rules (by reading only) | `effects` tried passing values on all keys, and a silent stranger became a gap in a why-not. | The first happens only where a trial meets a second program. The second goes by the rules of the time. |

To cut the chain of rosters at the asked node's version would be simpler, but other nodes can be ahead of it, and keys, doubts and exclusions must be the latest.
Files of earlier checkers are still judged by all versions, as they were saved.

**Test.** `lies/later.rs`, and `an_invented_filter_is_found_under_later_rules_that_have_none`. Those for the first three rows fail on the old code. The one for `effects` passes there too.

**Cost.** None while rules and hold time have never changed. After the hold time is raised, a log's version is looked up, which can take a round trip.
A why-not about a time before a change of its rules reads every node's notes.
