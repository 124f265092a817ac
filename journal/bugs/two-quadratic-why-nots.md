# Two kinds of `why-not` took time in the square of their size

**Found by** an independent stress test.

**`--gone` about the last task of a chain of 3,000** ended partial after over a minute. The grounds of a choice were asked for only when the verdict got there, so each task
took several tries at the whole verdict, and each choice copied all ways so far. The query `Ahead` now leads on through supports, grounds and senders, and the ways
are copied only where they are used. A new query would have been clearer, but a node of 0.4.0 could not decode it.

**`why-not r-5 'route(_, r-2)'` with 1,000 prefixes** gave `unknown` after 20 to 40 s. Each earlier value of each offer was tried by running the rules for all prefixes. Past 64 records,
one that bears on a single key is now tried for that key alone. Following only the first few keys, with a `LIMIT` line, would have been quicker, but drops causes that can be found.
It takes 6 to 8 s in a debug build on three busy cores.

**Tests.** `what_holds_up_the_end_of_a_chain_takes_work_in_proportion_to_its_length` and `a_question_about_any_prefix_takes_work_in_proportion_to_their_number`.

**Cost.** `--gone` reads each holding twice.
