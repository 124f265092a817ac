# Small questions waited behind a burst of medium `get`s

**Found by** an independent test of [the first fixes for 0.7.0](../runs/tests-of-the-first-fixes-for-0.7.0.md).

**How it showed.** Fifty clients asked a gateway for a table of some thousand routes. A question about one route then waited for up to 15 s.

**Cause.** Such a `get` takes under a second of a core, so it never turns out large. All waited in one queue, first come, first served.

**Fix.** `effects`, and `get` of more than one key, have a queue of their own. The kind is known from the question, so nothing has to be measured first.

**Test.** `admission::a_burst_of_listings_holds_up_no_pointed_question`. [The decision](../decisions/large-effects-and-tables.md#at-a-gateway) has the figures on real processes.

**Cost.** Up to twice as many questions may run at once, within `--max-running`. A small table still waits behind larger ones.
