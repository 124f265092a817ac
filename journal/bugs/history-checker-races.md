# The history checker could fail by chance

**How it showed.** One of two starved runs of the CI command failed on a true answer, and a run with other faults failed on a gap. The rest was found by reading, or by new faults.

| cause | fix |
|---|---|
| A node that stood still reports a wait of `why-late` from the change until it woke. The check wanted no wait longer than the trail. | That one wait may last until the node is back from a recorded fault that had struck it by then. |
| A node loses its disk just after an acknowledgement, and the sender is then away. Questions about that message's key have a permanent gap until they open another session. | The gap may stay for that outage of that sender. |
| A node writes replies before updates, so `confirmed` can overtake the change on its way to a watcher. | The client reads on. |
| Files were copied or damaged before SIGSTOP had taken effect. | It waits for the threads to stop. |
| A child that was just starting could keep the lock on a pid file. | It unlocks before it closes. |
| `move` took a port that it had released. | It takes the cluster's next port. |
| A `status` that failed was taken for an empty fleet. | It asks again. |
| The empty folder of a deleted copy counted as a copy. | A copy has blocks. |

Under a short retention, four checks forgot the lookback. A lead may be a standing input. `why` need not find an older eviction, or a liar behind an older offer. A standing vertex can be
false while its record is true.

**Tests.** The wait, the gap, the lead, the older offer and the stopped process have one each in `tools/history/tests/`. Only the first two rows and the last were seen to fail a run with the old checks;
the third failed the new check of floods. The CI command then passed 19 times in a row.

**Wrong guesses.** The check of floods first hung up at the last reply, and then sent before its watch had begun.
