# A readmission before anyone knew of a restore hid sealed inputs

**How it showed.** The author of an [earlier fix](readmission-without-an-end.md) had left it as a known issue. Both `quarantine` and `readmit` saw a row that a restore had cut, and complete answers about the quarantine lacked an input for good.

**Cause.** The command noted that row as the end of the log. It cannot know better, but askers believed the note even after the restore was proven.

**Fix.** Askers now get the lost seals of every readmitted node. If one lies between the noted end and the node's return, the answer has the gap that it would have had if the command had known.

**Tests.** `such_an_input_is_a_gap_if_the_quarantine_too_is_signed_on_the_short_row` replaces the known issue, and `a_restore_after_a_readmission_leaves_its_end_as_it_is` bounds the rule.

**Cost.** A true end is doubted too, if the notaries lost their seals between the quarantine and the node's return.
