# Other prefixes were verified beside a liar

**How it showed.** The simulator's search over single edits found it, before any release had it: cases `address:7/1` and `address:21/0`, and eight more.

**Cause.** Questions about an address had begun to weigh every covering prefix. Such a prefix's absence was not replayed over the window, as the root's is. And its changes were causes even if the change of the address itself was false.

**Fix.** The absence is replayed. The changes are connected only behind a verified root.

**Tests.** `every_promise_holds_under_each_single_edit`.
