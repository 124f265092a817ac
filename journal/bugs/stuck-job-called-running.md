# A job that could never finish was "just running"

Four causes. Of more than 16 missing tuples, only one of each sort was followed, and tasks on a failed disk look like running ones one level
down. A rule stopped at its first obstacle, so a running parent hid the child's failed disk. A peer that the roster excluded was no obstacle.
And taking back an earlier attempt counted as a withdrawal.

Every missing tuple is now followed, and a rule goes on to test whatever does not need the missing tuple. An excluded sender is a cause. A
retracted choice counts only if the rules would allow it again.

A failed shuffle of 60 by 60 has 1,801 vertices, where it had under 600. Grouping tasks by their true reason was not possible, since that
lies at another node. Past 20,000 tuples from such wide absences the answer has a gap. A job's own tasks are followed first.

Tests: `reasons/jobs.rs`, from `a_failure_is_found_among_any_number_of_running_tasks` on.
