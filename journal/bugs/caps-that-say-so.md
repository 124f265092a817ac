# Caps that say so

**Found by** a review of the checker's constants, which turned two into wrong answers: see [cited-is-not-needed](cited-is-not-needed.md) and [when-a-hold-begins](when-a-hold-begins.md).

**Cause.** `.take(MAX)` gives a search that has stopped the same type as one that has ended.

**Fix.** A `Cap` has a number that nothing can read, and a sentence. Its two methods add the sentence to a set of limits when they stop something. A query keeps that set in its finding, so caches keep it too, and the verdict shows it if it uses the finding.

| limits | now |
|---|---|
| Conditions, values and renewals of a hold; holds; diversions; renewals and later changes of an effect; messages of a reset; histories, rewinds and withdrawals of a `why-not`; pairs of holders | A `Cap`. Those that plain use met are far higher. |
| Size and work of a proof in `effects` | The record goes to a trial, where its table has trials. |
| Long cures in a large fleet | It counts as unfinished, so all ways are followed. |
| Batches of a backlog | 100,000, and then a gap. |
| Earlier attempts of a choice; early values in a window | A `LIMIT` line where they bear on the answer. |
| Records searched for a silent neighbour, late messages, splits of a group | Unchanged. Past them a gap or a cause stays that might have been ruled out. |
| The values that a `why-not` guesses, and the steps of its planner | Unchanged. Nearly every search meets them, so a line would say nothing. |
| Over 96 holders of a `--gone` that the tuple can do without, each and all at once | Unchanged, and still silent. Under a `not`, some of them could be a cut. A line there was tried, and appeared on right answers about large groups. Trying each table by itself did not close the hole. |
| Notes that are checked against logs | Unchanged here. |

**Test.** `with_every_cap_at_1_or_2_an_answer_is_the_same_or_says_where_it_stopped`, which also demands that at most 1 in 100 answers has a `LIMIT` line at the usual caps.
