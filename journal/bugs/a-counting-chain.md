# `effects` of a counting chain took quadratic work

**Found by** a test of the fix for long chains. With a rule such as `ping(P, N + 1) :- ping(P, N)`, the question ran out of time after about 800 messages.

**Cause.** To check one send, the replay tried every earlier receive, since it could not tell `N` from `N + 1`.

**Fix.** Replays and trials solve a sum or a difference with one unknown. The rule's own test still runs, so the candidates are the same.
Evidence and older proofs keep the old lookups, since they have only those pages.

Having the replay compute the key that a receive leads to saved under 1% of the work, and was taken out ([patch](a-counting-chain.patch)).
Solving in the planner, for everybody, was considered. It would have changed the pages that saved evidence needs.

**Result.** On real nodes and a debug build, a chain of 1,000 messages is answered whole in 4 s. Before, the question ran out of time after 826 messages of a longer chain, in 64 s.

**Test.** `a_step_that_counts_on_lists_only_the_message_before_it`. Two older tests need a question that grows with its square, and had used this rule. They now use one that cannot be solved.

**What is left.** Four times the chain still took 5.6 times the work. At `2fc6faa8` it takes under 5, which was not traced, and its test is an ordinary one. The profile has the search of the index on top: probably each receive looks for its effects among all sends.
