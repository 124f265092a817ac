# A failed comparison hid the input that another rule lacked

**Found by** following a lead in the list of open bugs.

**How it showed.** One rule grants small requests, and another those with an approval. `why-not` about a large one named its size, and not the missing approval. If the second rule lacked two inputs, it named both.

**Cause.** A missing input that cures alone counted as a way round the refusal, like a manual override or a new link.

**Fix.** If the tuple never stood, and a rule for the refused tuple has the thing and lacks one other tuple, the input behind that is tried. If it cures alone, it is named after the other causes, so the outcome stays.
A rule that needs nothing but that input is still an override.

**Option.** An exception in the ranking would be shorter, but the trials there have no edit for an input with an open key, such as an approval by anyone.

**Test.** `what_one_rule_lacks_is_named_beside_the_comparison_that_fails_in_another`, and the sweeps of [the fix beside it](why-not-stopped-guessing-in-silence.md).

**Cost.** Up to 16 trials for each such input.
