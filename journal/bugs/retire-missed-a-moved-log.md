# `retire` did not name a log that had moved

**How it showed.** An independent tester of the operator's tools retired a node, later its witnesses, and then the dead rack that had its log by then. No command named that log.

**Cause.** A node that is down cannot say what it keeps, so the command went by the holders in each row. Those stand still once the owner is gone.

**Fix.** When a node that is down leaves, the copies of every log whose owner is out or down are counted.

**Test.** `retiring_a_dead_keeper_names_a_log_that_had_moved_to_it`.

**Cost.** A call to each keeper of such a log. A log that was lost earlier is named again.
