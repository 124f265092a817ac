# `why-not` stopped guessing in silence

**Found by** [the review of caps](caps-that-say-so.md), which left these two without a line.

**How it showed.**

- A pod wants a zone, and one of ten hosts is healthy. The pod's wish was a cause if that host was among the first four, and not otherwise.
- A block hides a count that is short by 200. The block alone was named, as if lifting it would do.

**Cause.** An input was tried with four of the values that the rules had met. And a failed search for a whole cure had its line only beside withdrawals and awaited choices.

**Fix.** `Program::equated_with` says which columns a value has to equal or contain. A standing input is tried with each value of those, under a `Cap`, and so is a missing one if no guess gives a cure.
Comparisons by size keep their few guesses, where the extremes speak for the rest. A failed search has its line beside any cause that claims to be enough.

**What failed.** A line after every failed search also appeared on right answers: on a count whose one named member stands for all, and on a condition that no input lifts. Those say already that more is needed.
A line whenever values were left out was not tried, since nearly every search leaves some out.

**Left.** A value that has to solve an equation, or lie in one of many ranges, may be among no guesses. If another cure is found, that input is left out with no line.

**Tests.** `an_input_is_in_the_way_whichever_of_many_values_would_do` and `a_block_or_a_missing_input_that_is_not_known_to_be_enough_has_a_limit`.
The judge of random rules found nothing in 6,504 why-nots, before or after (seeds from 26000000000, 98000000 and, with 16 idle nodes, 27000000000).
Of those, 82 now have the line. Nine such answers of the first attempt were read: in each, the rules contradict themselves, so the causes are indeed not enough.

**Cost.** Up to 16,384 more trials, within a quarter of the work that is left.
