# Two changes in one tick

**How it showed.** Downstream nodes blamed the harmless one of two changes, and `effects` of the other stopped at its own node.

**Cause.** A send has the net effect of its tick, and names only the last change as its trigger.

**Fix.** The checker runs the send's rule on the states before and after, and asks which changes bear on it (`queries/trail/sends.rs`).
A trigger that changed nothing which the rule looks at gives way to one that did. `--last` and `effects` follow all of them. The engine is
unchanged, so old logs get the same answers and still replay.

**Test.** `of_two_changes_in_one_tick_the_idle_one_is_no_cause`, and the seeded stories, in `crates/check/tests/lies/causes.rs`.

**Cost.** `--last` evaluates the rule of each send at least twice more.

**What failed.** The comparison that bursts use took `--last` from 14 round trips to 20 to 40 in a hunt, whatever was prefetched.
