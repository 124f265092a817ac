# Messages that waited out a pause

**How it showed.** If sender and receiver were both paused for over 12 s with a message on its way, the receiver logged it under the date of its send. `get` about the
pause then showed a route that the node had not had. So did one dead peer of a paused node, for the messages of all the others.

**Cause.** A sender signed no renewal for more than two hold times after a send that it left out. It sent the spans that the peer would have had, dated back, in their place.

**A wrong guess.** We had written that any checker could prove a later renewal a lie, and that a fix needed a new log format. No claim says so, in 0.2.0 or now. An empty span
says nothing about later positions. The two hold times were only the sender's own rule for how long a silent peer can keep a withdrawn belief.

**Fix.** That rule now leaves out the sender's own absences, as its rule for stalled sessions does, up to ten hold times in all. A slow peer could always keep a belief that long, and
the checker allows twelve. No span is dated back any more. Past that limit the link is reset, and the message comes in the next session. The receiver decides for each link by itself.

**Tests.** In `crates/proto/src/recorder/tests/absences.rs`: `a_message_that_waited_out_a_long_pause_of_both_ends_is_logged_when_it_is_taken`, `a_dead_peer_dates_no_message_of_another_into_a_pause`,
and the two about a sender that gave up or died. `a_claimed_absence_leaves_a_withdrawal_out_no_longer_than_a_slow_peer_could` replaces the test that demanded spans dated back.

**Cost.** No format changed. A message that was on its way is sent twice. A link with a message on its way is reset after a pause of over a minute; it used to last longer.

**What is left.** A sender that is restarting, or runs 0.2.0, signs no such renewal. The receiver must then log either the message or a reset within the pause, or be provably `Overheld`. It takes
the message, since a reset would deny every route that stood. Test: `known_issue_a_paused_node_dates_a_message_by_its_send_if_the_sender_has_stopped`.
