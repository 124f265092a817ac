# The lost log of a retired node said `retry` for good

**Found by** the sequence test (`208 wipe-keepers:5 retire:5`). `status` listed the log under `COPIES` until it expired, `LOST` was empty, and no command could change that.

**Cause.** Only a node could admit a loss of its own log, and a retired one signs nothing.

**Fix.** `accept-loss` works for a node that is off the roster. Its keepers say which owed blocks nobody has, by the same rule as for `COPIES`. If most of them agree, and at least two,
the command signs an era whose table has those losses in the node's row.

**Two faults of this fix**, found by an independent test. If only the log's end was lost, the command gave up all that the end alone proves, which is the whole past. It now refuses that without `--whole-log`.
And its era said that nothing had been restored, which the operator never had, so a later `recover` trusted a forgotten name. It now refuses after an outage of the notaries, until `recover` has run.
`the_loss_of_a_retired_node_takes_no_sound_past_and_hides_no_restore` has both.

**Options.** A doubt needs no era, but has no block numbers, so a reader could not tell which missing pages it explains. Keepers could admit the loss themselves, but only an operator knows that no disk will turn up.

**Tests.** `the_lost_log_of_a_retired_node_is_a_permanent_gap`, which was expected to fail before, and `the_lost_log_of_a_retired_node_is_accepted_for_it` on real processes.
The operator of the sequence test now heeds `COPIES` for such a node.

**Cost.** It takes the root key.
