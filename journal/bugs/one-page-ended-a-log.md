# One page that nobody served ended all fetching from its log

**How it showed.** With one old block damaged in every copy, a cause in a sound block of the same log was a gap too, however often it was asked for.

**Cause.** Giving up on a job closed its log for the rest of the question.

**Fix.** Only the tasks that lack a page are given up. Later ones are fetched as usual, from the sources that have not failed.

**Test.** `a_page_that_nobody_serves_costs_no_other_page` in `check/tests/lies/withheld.rs`.

**Cost.** Each later round about such a log asks its sources again.
