# A permanent gap for too many disputes, while a log was only out of reach

**How it showed.** CI's history run failed `gaps_fill_after_healing`: `why r-2 route(_)` had a gap without `retry` at a correct node, for "more resets or disputes than can be settled".
The same commit had passed before. With clients that asked only that question, one run of six failed so. There r-2 lied, its neighbour was paused with its witnesses, and
the same question was complete before and afterwards.

**Cause.** Three limits give that gap, and each took what an unread log leaves in doubt for a lasting dispute.

| limit | reached when |
|---|---|
| 4 keys on which two logs disagree | A liar dropped more, and a page that would convict it cannot be fetched. This is the one that was seen. |
| 1,024 moments of one account | A correct sender has sent over 512 messages that it has not sealed yet. |
| 1,024 signed batches | It has signed that many since. |

[An earlier fix](false-permanent-gaps.md) had mended the second only for a sender whose log could not be read at all.

**Fix.** The gap is left out if either end has a gap with `retry` under the same vertex. The step stays unverified. The reason now names both ends, since it read "r-0: its link from r-0".

**Tests.** `check/tests/lies/disputes.rs` has one for each limit. All three fail without the fix.

**Cost.** A link that is also in dispute for good shows its permanent gap only when asked again.

**Wrong guess.** The unsealed sender seemed likeliest. The repeated run showed the first row.
