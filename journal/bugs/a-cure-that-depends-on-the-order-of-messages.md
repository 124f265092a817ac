# A cure worked only in the order in which trials settle

**Found by** an independent test with public incidents.

**How it showed.** In the "3/4 wedgie" of RFC 4264, the one cure was to announce the prefix again. Real nodes then settled in the other stable state, five times of five (`field_cure_ends_in_wedged_state`).

**Cause.** A trial takes the best value in the fleet first. Real nodes take news as it comes.

**Fix.** A model can take its turns in another `Order`. Where a table depends on itself and is no shortest path, each cure is run again with news taken as it comes, and in 12 drawn orders. A cure of several edits is also
run with the fleet settling after each. If any run fails, the cure is left out and a `LIMIT` line says so. Its causes stay tested, since one order that real nodes can take shows that they mattered.

**Test.** `a_cure_that_works_only_in_some_orders_of_messages_is_left_out`.

**Cost.** Up to 26 more trials for each cure under such rules. Routes by cost and jobs have none. The orders are a sample: they delay nodes, and not single links. No longer cure is sought that would work in every order.
