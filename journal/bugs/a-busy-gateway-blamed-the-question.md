# A busy gateway blamed the question

**How it showed.** An independent test of the gateway found it. Under overload, `why JOB` with no node got 400 `usage`.

**Cause.** The search for the job's node dropped the errors of its own questions, and so took "busy" for "no such job".

**Fix.** It keeps the error. If the job is not found, that error is the reply. The same for the search for a typo was undone: a gateway refuses its `changes` for that very typo.

**Tests.** `a_search_that_is_refused_does_not_say_that_there_is_no_such_job`.
