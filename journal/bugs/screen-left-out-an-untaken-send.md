# The screen of `why` left out a send that was not taken

**How it showed.** In a run of an independent checker of causes, the JSON of `why` had a send with the note "r-1 had not taken this", and the screen did not.

**Cause.** The screen shows trails and root causes, and that send is neither.

**Fix.** It has a line `UNTAKEN`.

**Test.** `a_send_that_was_not_taken_has_its_line` in `crates/query/src/screen/mod.rs`.

**Cost.** Up to four more lines on the screen.
