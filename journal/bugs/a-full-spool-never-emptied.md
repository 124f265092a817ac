# A full spool never emptied

**How it showed.** An independent test of the feeds, on real daemons found it. The spool filled without a quorum, the node restarted, and the tap never recorded again.

**Cause.** Only a confirmation on the same connection released a record, and nothing was left to send.

**Fix.** The confirmation of each connection's first, empty batch releases all that is logged.

**Tests.** `a_full_spool_empties_once_the_node_confirms_what_it_logged_before_its_restart` in `crates/tap/src/tests/feeding.rs`.
