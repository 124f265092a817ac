# A trace that ran past the horizon

**Found by** a sweep of fresh simulator seeds (9300002121). `why` had a gap at a correct node whose log was sealed up to the horizon.

**Cause.** A liar had backdated a message in flight. Its trace went on to sends that were really later than the question, and not yet sealed.

**Fix.** A trace takes a send only if it is dated no later than its receive. Otherwise the receive is the flaw, and its own check names the liar.

**Test.** `a_trace_ends_at_a_receive_that_is_dated_before_its_send`.

**Cost.** None.
