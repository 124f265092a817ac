# A killed node lingered on busy cores

**How it showed.** After `kill -9`, a node kept its port and its folder for 8.7 s beside 16 busy loops, and for 138 s in one starved run. A restart said "already running".

**Cause.** Replays ran under `SCHED_IDLE`, which gets 0.3% of a busy core, and a process ends only when each thread has had a turn. Proofs of lies were held up in the same way.

**Fix.** Replays run at niceness 10, which gets about 10%. On a saturated machine they now take that much more from recording and serving.

**Test.** `a_thread_that_gives_way_keeps_a_fair_share` in `node/src/start/host.rs` checks the setting. The delay itself depends on the machine's load.

It replaces `a_thread_can_give_way_to_all_others`, which checked the old setting.
