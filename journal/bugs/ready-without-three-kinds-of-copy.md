# `/ready` gave 200 without three kinds of copy

**How it showed.** All three were known issues with no test. Developers had noted them, two as limits of [an earlier fix](ready-after-an-outage.md). The developer of this fix showed each in a test in memory that failed.

| case | cause | fix |
|---|---|---|
| The last keeper's disk gave errors for a while. Ready after 18 s. | A failed read got the same empty reply as a block that is not there. | The keeper stays silent, also to a starting owner (`witness/unreadable.rs`). |
| A spare with a whole copy was emptied. Ready without the log. | A node waited only if it was among the first three in a running owner's line. | A starting node waits while the seal names it, and fetches the log without being told to. If the owner has gone on to another spare, it waits for that one's word that its copy is whole (`witness/spare_logs.rs`). |
| A gone owner's log had moved to places 11 to 13, and those nodes were down. Ready after 54 s. | Only the first nine had to deny a block. | So must the next nine that the seal shows down, or did within 90 s (`witness/absences.rs`). A keeper that runs offers the log itself. |

| option | verdict |
|---|---|
| Stay silent for as long as reads fail | A bad sector in the last copy would keep every new keeper unready for good. After ten minutes of errors the block is denied. If it is read later, `/ready` gives 503 again. |
| Wait only while the seal names this node | After five minutes the owner does not go back to a former spare, and a new disk often takes longer. |
| Count a spare's logs at all times | One restart would take the next nodes in line out of service. |
| Have every node deny a block | One silent liar anywhere would hold `/ready` for good, and nothing would show which. |

**Tests.** In `crates/proto/tests/copies/refills.rs`: `a_block_that_its_keeper_cannot_read_for_a_while_is_waited_for`, `an_emptied_spare_waits_for_the_log_of_a_running_owner`,
`or_for_the_spare_that_has_taken_its_place` and `a_log_is_waited_for_however_far_down_the_line_it_has_moved`. `but_not_for_ever` and `a_node_that_becomes_a_spare_stays_ready` guard the other side.

**Cost.** A spare that restarts copies the whole log before it is ready. A lying owner can keep six starting nodes unready, where it could three, and so can a lying spare
the nodes ahead of it. While a gone owner's log has a lost part, a new keeper is unready until nodes that are down anywhere in the fleet are started or retired.

**Limits.** A keeper past the first nine that runs and is sealed, but can reach none of those nine, is not waited for. A holder on 0.2.0 vouches for a partial copy.
