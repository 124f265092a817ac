# A node that came back late after a restore admitted a false loss

**How it showed.** An independent tester of the fixes restarted a node after the notaries' backup, and kept it down through their restore. Its witnesses gave its row back, and answers were complete. Started on its intact disk, it admitted a loss from the backup to the last lost seal.

**Cause.** A start leaves a doubt if the restored notaries had sealed it when they passed the lost seal. The node judged that by the rows that it had seen, and the first that it saw was already back.

**Fix.** It also reads the row's late spans, as askers do. The end of each was sealed at least 10 s later. If that is after the lost seal, the row still stood at the span's start then.

**Test.** `a_node_whose_log_is_whole_admits_no_loss_if_it_returns_late`.

**What is left.** A row that returns within 10 s of the backup has no late span. Spans that touch are merged, so a node that restarts on clocks that are behind, and has every head sealed over 10 s late until the lost seal's time, is taken for whole. Askers take it so too. Neither case was run.
