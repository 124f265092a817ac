# Taking back a choice that was never made counted as a change

**Found by** the simulator: seed 12000000021 with `--lie random`.

**How it showed.** A liar took back a choice that did not stand, and `why` listed a burst that the judge's lawful run lacked.

**Cause.** A retraction of nothing is a node's own word, and no change. Both the checker and the judge knew that only of inputs. So for a choice, `why` would explain a repeated retraction in place of the real one.

**Fix.** Both treat choices as they do inputs.

**Test.** `taking_back_a_choice_that_was_never_made_is_no_change`, whose seed failed before. **Cost.** None.
