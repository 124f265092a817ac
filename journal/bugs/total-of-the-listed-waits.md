# `why-late` gave the total of the listed waits

**How it showed.** An independent tester of the clients found it. A job of 200 tasks in a row took 21.9 s, and the command and the page said 6.6 s. The page also
took the first of a key's last 1,000 changes for the next one.

**Cause.** Only the 50 longest waits are listed, and the total was worked out from those.

**Fix.** A list that is cut has a `LIMIT` line and `waits_from`. The page counts from the first wait, as the command does, and names no next change if older ones are
missing from its list.

**Tests.** `a_trail_with_more_waits_than_are_listed_says_when_the_first_began`, and the page's tests of a late job and of a list that lacks its oldest changes.

**Cost.** None.
