# Further kinds of wrong effects and causes

**Found by** the judge of random rules: 22 wrong answers in 70,000 fresh questions to `why`, `why-late`, `effects`, `get` and `history`, and the seeds that were known. Each kind has a shrunk case in `counterfactuals/examples` that fails on the old code.

| how it showed | cause | fix |
|---|---|---|
| `why` omitted a heartbeat or a tick that the value needs. | The quick confirmation on notes undid one change at a time. Where a key changed twice, either value did. | It also undoes each key whole. |
| `why` omitted what ended a choice's grounds in a full pool. | The choice had been in its own way from the start, so no change seemed to forbid it. | The search leaves the choice itself out of the state. |
| `why` omitted what ended an attempt. | A result that another choice removed was skipped, although the manual makes no such exception. | It counts. |
| `effects` listed a tuple or a choice that would have come anyway. Two thirds of all finds. | A record was tried only if what it cites had replaced a value or was one of a group. | It is also tried if the rules have another way to it: a second rule, another match, or a value that they do not read. |
| The same past a proof of 128 records, with no `LIMIT` line. | In a table without trials, such a record counted as needed. | It is tried if its rule could do without what it cites. |
| `effects` omitted a loss that would have come later anyway. | Dependents were tried at the end of the 5 s, and while a value passed. | A lasting value is also tried in the last state before anything that it reads changed again. |
| `effects` listed the end of a value that only passed. | Four ways: the value had been renewed; it was the only fallback; its tick skipped a value; or the raced removal needed both changes. | `effects/anyway.rs`, and `would_survive_step`. |
| `effects` went by a state that never was. | Trials order the changes of one millisecond by node. | A tuple that has settled is not tried in earlier states. |
| `why-late` named the filter that cut a count-down short. | Only changes at the cause's own node counted as rivals. | Under a loop with trials, the cause is always tried. |
| `why` named a reset that was mended within the burst. | That was checked only across a window. | It is checked for a burst too. |
| `why` about an address omitted the withdrawal of a longer prefix, if a shorter one came afterwards. | Other prefixes were weighed only if the last burst was a loss. | They always are. |
| `why` said that an address had gained a route, although it ended the window with none. | The net change was that of a prefix whose loss a longer one hid. | It must be the match at one end of the window, and have kept its value. |
| `effects` listed a choice whose rule only has the input as a member of an `every`. | That was ruled out for derived tuples alone. | It is for choices too. |

Trying every record would be simpler. But beside any gap it would leave every plain join unverified, and under a loop each trial takes the whole fleet's notes.

**The judge was wrong twice.** It demanded the change that ended a choice's grounds in a full pool, and then called it a bystander. And its model has no result that comes and goes within two hops, so it refused a trail that the manual prescribes. It now reads that result from the log.

**Cost.** More trials under users' rules. Their results are now kept from one try at the verdict to the next. `effects` reads what a key rests on if that changed within 5 s of the input and is no effect. `why` about an address looks up each longer prefix.
