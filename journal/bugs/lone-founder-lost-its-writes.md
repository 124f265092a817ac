# A founder that had sealed alone lost its writes without a word

**How it showed.** A lone founder came back on an old or empty disk while the later nodes were down, and confirmed a write. When they started, it
went back to its earlier log. `get` was complete without that write, and `status` listed nobody under `LOST`.

**Cause.** Writes come back, and a span is admitted, only on proof of a rollback. A seal of one former notary proves nothing to the fleet.

**Fix.** It proves enough to the node that saw it. When a node's sealed incarnation changes, it keeps the last sealed head of the earlier one until it
finds that in its log. If the log has another branch there, the node admits the span, and restores the writes from the blocks that it set aside.

A notary that is deciding seals also no longer yields to a seal under an earlier roster version. Founders that sealed beside a running fleet could
otherwise stall it, if their seals were the higher ones.

**Tests.** `a_founder_that_sealed_alone_…` and the next one in `crates/inquest/tests/deploy/founding.rs`, and
`founders_that_have_sealed_alone_join_a_fleet_that_is_sealing` in `crates/seal/tests/histories.rs`.

**Cost.** The gap starts where the two logs part, so for an empty disk it covers the node's whole past. The founder takes the other log for a second
process's at first, and waits 10 s.
