# An accepted loss was only in the log

**Found by** an independent test of the operator's tools, on real processes. On 18 nodes, after `accept-loss` of a whole log, `why-not` said `never_originated` of a
confirmed origination, and exited 0. And after a rotation of that node's key, `status` said `LOST none`.

**Cause.** A loss that was accepted at a start became a record in the log, and no more. Whatever does not read that log goes by the roster's doubts and the losses in the
node's row: notes, `changes`, `status` and `check` of a saved answer.

**Fix.** Every loss goes into the row, before the incarnation's first block is sealed. Teaching each reader of notes to look for a `Lost` record would have
cost a read of every log, and would have left the next such reader to forget it. A starting node also admits the losses that its log has from earlier releases.
A node that was retired under 0.4.0 cannot, and its loss is a gap only where its log is read.

The loss of a whole log names its blocks too. The [test of sequences](sequences-of-steps.md) found that a question about such a time had a second gap that said `retry`, if keepers still had some of the blocks.
Naming the blocks did not cure that, since the page that the asker lacks can be a later one. So any unserved page is now a permanent gap, if the window lies within such a loss.

**Tests.** In `sim/sequences/tests.rs`: `an_accepted_loss_is_a_gap_where_notes_stand_in_for_its_log`, `status_lists_an_accepted_loss_after_a_rotation` and `the_gap_of_a_lost_log_is_permanent`.

**Cost.** `accept-loss` takes one more seal. An answer that reads the log can list the span twice, once from the log and once from the row.

On a real cluster, `status` then listed one loss twice: from the row, and from the log, whose block had closed a second later.
It now joins the two. `status_lists_the_loss_of_a_whole_log_under_a_new_key_too` checks that.
