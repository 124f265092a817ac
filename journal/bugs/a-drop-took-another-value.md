# `drop` of a tuple that did not stand removed the one that did

**Found by** an independent test of work on call.

**How it showed.** `oncall_drop_takes_another_value`: `drop r-0 'link(r-1, 1)'` printed `saved`, and removed `link(r-1, 50)`.

**Cause.** The command and the socket read only the key of a drop.

**Fix.** A drop with all of its values keeps them, and the recorder refuses it if the key has others. A drop by key works as before, and so does any drop of an observation.
It is refused, and not confirmed as changing nothing, for the sake of late writes: the value that it names may be about to come back, and would then outlive a confirmed drop.

**Test.** `a_drop_takes_its_own_value_and_no_other_unless_it_is_a_feeds`.

**Cost.** A program that dropped a key by an outdated tuple now gets a rejection. A node of 0.6.0 still goes by the key.

**What the first fix left.** A test of the fix found that a drop with only some of its values still went by the key: `drop 'lease(db, bob)'` took alice's lease.
Such a drop is now a mistake that asks for the missing value. `a_drop_names_all_of_its_values_or_none` shows it.
