# A restart taken for a loss

**How it showed.** A node was restarted on its whole disk, and the notaries were then restored from an earlier backup. The node admitted a permanent gap.

**Cause.** With clocks behind, a restored node fills the lost times with new blocks. So any start at those times counted as a doubt.

**Fix.** Such a node records only once the restored notaries have sealed its start. So a start is a doubt only if it was sealed before they passed
the lost seal. The node notes where its row stood whenever it is overdue, and saves that with its verdict in the file `rollbacks`.

Looking for the node's own row of the lost seal would not have cleared a restored notary, which gets its log back from its witnesses.

**Test.** `a_node_that_only_restarted_after_the_backup_admits_no_loss` in `crates/lab/src/sim/losses/notaries.rs`.

**Cost.** One sync for each rollback.

**What is left.** A node that was down at the lost horizon has the same log as one that was restored, and admits a gap. So does one that restarted before the
restore and loses its disk after it.
