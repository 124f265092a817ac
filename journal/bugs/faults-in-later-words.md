# New rules reworded old faults

**How it showed.** After a change of a `says` sentence, an answer about the past had another `summary` for its fault, and another `reason` on the faulty vertex.

**Cause.** Vertices took their sentences from the rules of the window, but faults from the latest.

**Fix.** A fault goes by the rules of the block that it disproves. Evidence already holds that page.

**Test.** `new_sentences_reword_no_earlier_fault`.
