# A late part of a lost log gave nothing back

**Found by** an independent test of the archive.

**How it showed.** `accept_loss_without_archive_never_returns`: a node and its witnesses lost their disks while the store was down, and the operator went on without the archive.
The store came back with the node's inputs, and they stayed gone. A keeper that turned up late without the log's last block had the same result.

**Cause.** Only a copy that reached the sealed head gave writes back, and the archive's never does. The reason given was that the missing end may have dropped a key.
But the same part is taken without that doubt if it is there when the loss is accepted. The real danger is narrower: an early part must not undo what the node has had from a later one.

**Fix.** Any part gives its writes back, and the log notes what has been read. That outlasts the node's disk.

| the node has read | its log notes | an earlier part then |
|---|---|---|
| back to a snapshot | how far, in one record | gives nothing |
| only some blocks | the last write of each key, with its place | gives the other keys |

A key that a later part's snapshot lacks is dropped again. If it came with the accepted loss, nothing tells which branch it is from, and it is a `CONFLICT`.

A keeper's part is read only once it has said that it lacks the last block. We first read whatever it showed. A keeper that has just started shows ends in the middle of a whole copy, and the node went through an old state on its way to the last one.

**Tests.** `parts_of_a_lost_log_come_back_the_same_whenever_they_turn_up`, against a model, and `a_whole_log_that_was_given_up_without_the_archive_returns_with_it`.
The judge of the sequences no longer excuses a write whose only copy lacked its log's end. `a_part_of_a_lost_log_that_turns_up_is_reported_and_can_be_read` demanded that the writes stay gone, and now demands them back.

**Cost.** An input that the lost end dropped stands again, within the gap of that loss, as it does when the part is there in time.
A loss that 0.6.0 has accepted has no note, so only the whole log gives its writes back.
