# A lost acknowledgement left a gap for as long as its sender was away

**How it showed.** In a history run, a node lost its disk just after it had acknowledged a message, and the sender was then killed. Questions about that key had a permanent gap at every time
until the sender was back. The history checker had been changed to allow it.

**Cause.** The acknowledgement stays the last word in the sender's state until they open another session. It was held against the receiver at every moment, and proved the loss each time.

**Fix.** At a moment with no session, an acknowledgement that proves only a loss no longer matters once the node has restarted and logged again after it, or a hold time has passed. By then the lost
session was over in any case. A window that has the lost span keeps its gap, and an acknowledgement that proves a lie still names the liar. The checker's allowance is gone.

**Tests.** `a_lost_acknowledgement_is_a_gap_only_while_its_message_could_have_stood`, with `a_window_that_has_a_lost_acknowledgement_keeps_its_gap` and
`a_false_acknowledgement_is_named_after_its_session_would_have_run_out` for what must stay.

**Wrong guess.** That the hold time alone would do. A node is back in less, and its answers would have had a gap for the rest.

**A bug in the first fix.** It asked only whether the node had logged anything after the acknowledgement. A liar could drop offers, acknowledge them under another incarnation, and log on:
its answers were clean, where they had named it for lost data. Now the log must show a restart since (`LogQuery::Restarted`). The test is
`a_node_that_acknowledges_as_another_run_is_named_although_it_logs_on`.
