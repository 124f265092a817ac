# `why-late` guessed behind a gap

**Found by** a sweep of fresh simulator seeds (8810000201). A question that ran out of time verified an eviction that the complete answer lacks.

**Cause.** `stood_until` asks whether the result had been there before. A lookup that is cut short gives the same `None` as "no", so the search went on to the
earlier attempts. Several other choices of that search have such a default. The liar in the run had no part in it.

**Fix.** `Graph::deciding` runs the whole search. Whatever it adds after its first undone lookup is unverified, and can still be a lead.

**Test.** `a_why_late_that_is_cut_short_verifies_no_attempt_that_it_guessed_at`.

**Cost.** A partial `why-late` verifies fewer holds and attempts.
