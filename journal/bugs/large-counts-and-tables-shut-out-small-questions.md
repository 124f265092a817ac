# Large counts and tables shut out small questions

**Found by** an independent test of the limits.

| case | cause | fix |
|---|---|---|
| `limit_changes_make_the_cluster_look_down` | A count ran to its end on one of the five threads that serve seals, `status` and writes. | Counts run on the two threads for requests that can wait. |
| `limit_changes_leaves_out_the_busiest` | The asker waited 30 times as long as the quiet half of the fleet took, which is 2 s. | It waits 30 s for keepers that are alive. A log that most keepers call too large is a gap without `retry`. |
| `limit_large_gets_shut_the_gateway` | A question was large only by its memory, above 256 MiB. | It is also large after a second on the cores, and from 32 MiB unless it is a plain `why` or `why-not`. |

**Tests.** `the_busiest_log_is_waited_for_however_quick_the_rest_are`, `asking_again_is_not_advised_for_a_log_that_is_too_large_to_count` and `a_question_that_has_kept_a_core_for_a_second_is_large`.

**Cost.** A small count waits behind large ones. If all keepers of a log stall and yet answer pings, `changes` takes 30 s.
