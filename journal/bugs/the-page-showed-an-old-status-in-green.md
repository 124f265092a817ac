# The page showed an old status in green

**Found by** an independent test in a browser. With the gateway paused, the status said "968 ms behind now" in green for 9 s, and a hidden tab showed one that was 46 s old.
A tab that was opened during an outage never tried again. The status was also green beside a stopped feed, a burst's cause lacked its mark, and the trust badge put a gap in the background "on the trigger path".

**Cause.** The status was drawn only when a request ended, and its colour went by a list that lacked several troubles.

**Fix.** It ages by the browser's clock, and is out of date after 4 s. It is green only if none of its warnings shows. The badge lists the two kinds of gap apart.

**Test.** "the status is green only while it is fresh and no feed has stopped". The badge and the burst's mark have no test of their own. **Cost.** None.
