# `history` of a retired node listed nothing

**How it showed.** The default window, the last day, runs past the end of a retired or dead node's log. The answer was one gap and no changes.

**Cause.** The query needed the position at the window's end.

**Fix.** The sealed part is listed and checked, and the rest is the gap. `why` still explains nothing there, since the last change is not known.

**Test.** `a_history_past_the_end_of_a_log_lists_the_sealed_part`.
