# An absence was verified at a time whose writes were lost

**How it showed.** An independent tester of the clients asked `why-not` about a confirmed write that a restore had lost. The answer was partial, but its root, "had no originate(…)", was verified.

**Cause.** A lost span gave a gap, and changed no vertex.

**Fix.** If a loss bears on the window, the absences at that node are unverified. Its logged steps stay as they are, since they did happen.

**Test.** `no_absence_is_verified_in_a_span` in `check/tests/lies/spans.rs`.

**Cost.** What lies behind such an absence is no longer given as a root cause.
