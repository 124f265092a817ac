# After fast clocks, an answer's own dates were read as typed times

**How it showed.** After a start with clocks 15 s ahead, `changes --gateway` with a time exited 1: "the gateway sent a reply to another question". The `ASKED` line exited 2 as ambiguous,
and that of `changes` widened its window each time. The web page's links passed on their dates in the same way.

**Cause.** All of them wrote the cluster's dates without the word ` cluster`.

**Fix.** The client adds it, and asks again without it if a gateway of 0.2.0 refuses. `ASKED` has it if the question named a clock, met a lead, or ends in the asker's future. The page adds it to each window that is from an answer.

**Tests.** `a_time_that_was_shown_twice_is_refused_until_it_names_its_clock`, and "a permalink asks by the cluster's dates" in `web/test/page.test.js`.

**Cost.** One more request for `changes` through a gateway of 0.2.0.

**What is left.** A saved answer does not hold the lead, so its `ASKED` line lacks the word once its dates have passed. So do the other commands that an answer suggests. They may exit 2, and then say what to add.
