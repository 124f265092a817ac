# `get` showed a cut AS path with no mark

**Found by** an independent test of the feeds.

**How it showed.** A path of 200 numbers read as one of 127.

**Cause.** The mark was a note of the change, and `get` and `find` read only tuples.

**Fix.** The tuple gets the reserved community 65535:65535. A mark within the path would have broken the rules that compare hops, and a new table would need new rules.

**Test.** The tap's test of long paths now demands the mark.
