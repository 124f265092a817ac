# Observed triggers are chosen by undoing them

**Problem.** The trigger of an observed change was the nearest change of any ground. On real routers that blamed an unrelated edit for a stale route's
end, a withdrawal that had been undone, and an effect of the change itself. Under users' rules it blamed a clock's tick. `doubt` rules were asked only
about the tuple in question. The judge saw little of this: it drew no harmless changes and no blind feeds, and found 12 wrong answers in 68,700.

**Options.**

| option | result |
|---|---|
| Put one candidate's old value into the final grounds, and run the rule | Not built. If two grounds change between a cause and its effect, each can look harmless alone. It also takes every `not` to hold, although a new value can change what the `not` asks for. |
| Find the periods in which a rule gave the tuple, from the ways that are searched anyway | Chosen. A change matters just if it opens or closes a period. It reads no more pages, and handles both of those cases. |
| Drop every change that the rules call harmless | Not enough. The BGP rules leave MED and communities open, so no change of those could be followed. A ground's new value counts if the tuple took it over. If it is in a column that the rule ignores, it is a guess of last resort. |
| Call every link with a second candidate a guess | Not built. Each reset of a session has two true ends. A rival counts only if its own trail never meets the trigger's. |
| Ask the `doubt` rules about every lookup | Not built. One blind peer would make each route at that router partial. A search relies on the way that it found, and on all its lookups only if it found none, or only a weak one. |

An edit that only time links stays untested, even if it is the only one. A word match between the edit's text and the key would be a guess too.

**Wrong guesses, all found by the judge.**

- A change that stood before the key's previous change was taken to be spent. A copy that lags by several changes shows otherwise, so that holds only while the old value has grounds.
- The end of a pause was taken to hold up every earlier ground, so `why-late` began at a clock's first value.
- A way whose parts had never met was given an opener, which was then a tick.
- A stall of 2 ms before an effect took the blame as the end of a hold. A break now counts only if it lasted over a second, and longer than the time in which the change was free to come.
- `--gone` had no judge. It said of a frozen copy that its grounds still stood, if a second ground had gone within a minute.

**The judge** now asks `--gone`, and draws ticks, edits and stalls before half of the systems' effects, a blind feed in a quarter, and five times the delay in a quarter.
A wrong cause is a mistake there even if it is marked. It has one new allowance, from [the definition](../../docs/causes.md#why): a change is no bystander if undoing it, or its input's changes in the window, changes the value.
It draws no skewed clocks, no citations and no choice among several grounds. Fixed stories cover those.

The last sweep of fresh seeds had 7 wrong answers in 54,826, which [the open bugs](../open-bugs.md) list. 105 right answers had an untested cause, and 7,668 a gap for a blind feed.
