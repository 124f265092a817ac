# A belief kept over a reset, at a position that its sender used again

**How it showed.** Simulator seed 2000000668. A liar kept a route over a reset of its link. `why` marked the step that replaced the route `unverified`, and named no liar.

**Cause.** The evidence `kept-after-reset` was tried only at the disputed moment, where it holds if the open session does not include the belief's send. The sender had lost
the end of its log, and its new session used the same positions again. So the old belief seemed to be part of it.

**Fix.** If a standing belief came in a batch of another session, the same evidence is also tried just after the link's last reset, when no session was open.
What the evidence proves is unchanged.

**Test.** The seed, in `crates/lab/src/sim/seeds.rs`.

**Cost.** A few more lookups in the receiver's log, only for such a belief.
