# Trails through choices, and the time that something was held

**How it showed.** A router that fell back on a second path blamed that path's old announcement. A retried job did not show the eviction. `why-late` gave 5 s
to an application that the rules had forbidden to act, and 2 ms to a route that a filter had held for 6 s.

**Cause.** A choice's trigger was the newest tuple that it cites. A negation cites nothing, and nor does whatever was wrong with the choice before it.
And waits were counted only along triggers, so the time before the last obstacle went was nobody's.

**Fix.** `queries/trail/choice.rs` asks the `allow` rules at each change of what they read. That gives the change that allowed the choice, the times in which it was forbidden, and
the change that ended the old choice's grounds. The latest is the trigger. `hold.rs` finds a condition that was ready before the trail began, and `why-late` goes on from there.

**Wrong guesses.**

- That "grounds" means the `allow` rule. A placement needs only its task, which outlives an eviction. What goes is `hosted`, which the node derives from the choice. So that is looked at if the grounds still hold.
- That the newest cited tuple is needed. Under `count … < 2` the choice was allowed before it came. The random judge found that in 19 of 6,000 questions.
- That the trail should pass through `hosted` to the reset. Checking a lost belief takes the dead worker's log, so every retried job was partial. The choice now leads straight to the reset.
- That a retry is always on the trail. If a paused worker wakes just after it, the trail is only the pause. `why-late` now also lists the other retries under the asked key.
- That any older condition was held. Then each route waits since its links were given, and a fallback since its backup came. A hold needs a condition that shares a value with the asked key,
  and at an instant a trigger that the step does not cite.

**Options.** Finding the trigger in `Step` would serve every verb, but would search the log for each choice of a large job. It is done only on trails, for one more round trip.
Holds from before a window are left out with a `LIMIT` line, so that a narrow window shows the delivery alone.

**Cost.** `why` about a job of 1,000 tasks on 8 nodes moved 875 KB in 9 round trips, and 670 KB in 8 under 0.3.0. That is one run each.

**Limits.** Nothing proves what an application acted on. An attempt that never started lost nothing, so it still takes the `why-not` that `RETRIED` gives.

**Tests.** `check/tests/lies/{choices,windows,waits}.rs`, `web/test/causes.test.js`.
