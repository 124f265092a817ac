# A window left out its first millisecond

**How it showed.** An independent tester of the core found it. `effects r-0 --from T`, with the time that `drop` had printed, was complete and empty. `why-not --from
T` said `withdrawn` of a route that came and went at T.

**Cause.** Both began with the state after T, and the manual includes both ends.

**Fix.** They read the records of T too. A tuple that stood before T and went at T is still `withdrawn`, since that is what a pasted time of a `drop` asks about.
`a_hijack_in_a_large_and_busy_fleet_has_a_complete_answer` had a passing route at its first millisecond. It now starts one later, which covers the same states as
before.

**Tests.** `the_effects_of_a_window_include_a_withdrawal_in_its_first_millisecond`, `a_tuple_that_came_and_went_in_the_first_millisecond_happened`.

**Cost.** One more lookup of a position. Not measured.
