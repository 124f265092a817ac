# Time and blame at the wrong node

**How it showed.** A node that was paused for 9 s dated a route by when it was sent. A frozen worker's time was the coordinator's, and
so was the time for which a job had stood done. A node that had been down blamed its peer's silence.

**Cause.** A waking node logged the batches that it had missed at their own dates, to keep its sessions. A wait for a choice ran from
when it was first allowed. Hold times that ran out during a restart were logged as `Silent`.

**Fix.** A waking node first asks for renewals that leave the missed messages out, and logs those when they come again. If none come in a
sixth of the hold time, as from an older release or after a pause of both ends, it goes on as before. A wait for a choice is split at
earlier attempts, and starts when the result was last lost. A sender that stood still with a signed batch has that time. A late restart
logs `Restarted`, and a `Silent` reset in a block during which the node stood still says so.

**Test.** `crates/check/tests/lies/waits.rs`; `a_node_that_was_paused_logs_a_message_when_it_takes_it` and
`a_late_restart_keeps_every_record_and_no_belief`, in `crates/proto/src/recorder/tests/absences.rs`.

**Cost.** The missed messages are sent twice. After a long pause of the whole fleet, nodes go on up to a second later.
