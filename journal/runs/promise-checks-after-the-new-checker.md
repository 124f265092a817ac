# Checks of the promises after the new checker

Real processes on one machine, with release builds of 55c7f089 and, where named, fedafabc or f99d2930. Later commits were not checked. The runs had 8 to 32
cores, which were shared, at a load average of up to 220. "The old checker" is a build of 0.4.0 from before cells, trials on inputs and notes.

No run lost a confirmed write or called a correct node a liar. No check found a false root cause, or a verified record that was faulty.
But one answer verified a message that carried a liar's false cost, and exited 0.

## Breaks at f99d2930

The independent check, with seed 914100772 on eight cores: 23 faults, 85,534 confirmed writes and 9,068 answers. It broke P15, P19, P24 and P25,
and held the other 23 promises that it checks. There was time for 85 of the 140 cases, which all held. `crash_question_never_ends` was among them,
and `crash_long_question_blames_node` was not. tools/history and `cause_oracle` were not run.

| what | promise | how often | cause |
|---|---|---|---|
| A complete `why` verifies a message in flight to an overdue node, whose cost a liar had made false. It shows no send for it, names nobody and exits 0. The message is listed among the causes of a send made 6 s before it. It is no root cause. | P15 | 1 of 2,329 | **The product.** It has the shape of the `verified_is_connected` break below. |
| Two complete answers to one `why` have the same digest and root causes, but 58 and 22 vertices, or 69 and 21. The extra ones lie behind a liar's false step, and none is verified. | P19 | 2 of 4,832 | **The product**, not traced. The larger answers were given while the fleet came back from a power cut. |
| `effects` verifies a vertex whose cause it does not show, as below | P24 | 8 of 9,068 | **The product** |
| A partial `effects` verifies vertices that the complete one leaves out, as below | P25 | 9 of 719 | **The product** |

## Breaks at 55c7f089

| what | promise | how often | cause |
|---|---|---|---|
| `why` about a chain of 20,000 messages gives no reply in 120 s (`crash_question_never_ends`) | P33 | Both commits. The old checker holds. | **The product.** After 86 s one thread is still in `Solver::descend`, past the question's time. |
| `effects` of a chain of 50,000 messages runs out of time, and says `retry` (`crash_long_question_blames_node`) | P26 | Both runs. The old checker held, side by side on eight cores each. | **The product**, not traced. The case has failed under load on 0.3.0 too. |
| A partial `effects` verifies a withdrawal's send and receive, which the complete answer leaves out | P25 | 2 of 599 | **The product.** A guess: a loss that would have come anyway is dropped only from the complete answer. |
| `effects` shows a verified receive with no send and no gap, even when complete. Its path passes a liar. | P24 | 6 of 7,963, in three questions | **The product.** Each is noted as an effect that another change set off. |
| `why` over a window verifies a withdrawal in flight, 8 s after the burst's end, and lists it among the causes of an earlier send. It is no root cause. | `verified_is_connected` | 1 of 548 | **The product**, not traced. The judge allows 5 s. |
| A `why` ran out of time after a partition had healed | P26 | 1 of 3,266 | Probably starved cores; not traced |
| `check` exits 3 after five notaries were retired | P12 | 2 of 2,534 | A limit that the manual states |

| result at 55c7f089 | promises |
|---|---|
| broken | P12, P24, P25, P26, P33 |
| held | P1 to P6, P9, P11, P13 to P17, P19 to P23, P27 to P29, P32 |
| held, by cases, `cause_oracle` or tools/history alone | P7, P8, P10, P18, P30, P34, P35, P41 to P44 |
| not checked | P31, P36 (but for one case), P37 to P40; true loss of power; the `slow_` cases |

## Runs

| check | commit | seed | size | verdict |
|---|---|---|---|---|
| The independent check, six acts | 55c7f089 | 757182332 | 23 faults, 73,134 confirmed writes, 7,963 answers | **Broken:** P12, P24, P25, P26 |
| tools/history, 12 nodes, 85 s | 55c7f089 | 914020331 | 9 faults, 525 confirmed writes, 1,682 answers | **Broken:** one check. 54 held, and 7 met no case. |
| Cases | 55c7f089 | | 140 | 137 held, two are above, and one held once restaged. |
| Cases | fedafabc | | 134 | 130 held, one is above, and three were not set up. |
| `cause_oracle` | fedafabc | 9132700 | 21 stories, 4,007 questions | None wrong |
| `cause_oracle --failures` | fedafabc | 9132800 | 11 stories, 2,653 questions | None wrong |

## A restart beside a paused witness

Sixteen nodes at 200 events a second, while applications put 20 inputs a second at a notary and at another node. Seed 914021, at 55c7f089.
`get` and `history` had all 4,366 confirmed writes afterwards, with no gap and no fault.

| restart | times | first confirmed write |
|---|---|---|
| After `kill -9` or a planned stop | 5 | 3.6 to 3.8 s |
| On an old disk | 1 | 4.6 s |
| On an empty disk, or on one backup with the other two witnesses | 2 | Only once the witness was resumed |

Two shorter runs at fedafabc (seed 913301) gave the same waits, but for 8.8 s once on an old disk, and `get` had every write.

## Restaged checks

Each keeps all its assertions.

| check | change | why |
|---|---|---|
| `lost_backup_with_notaries`, the act `old-notaries` | One `recover --restored` step | Only an operator recovers. |
| `lost_accept_loss_choices`, `code_changes_hides_accepted_loss` | The node's `notary` folder is deleted. | It would restart without its witnesses otherwise. |
| `guard_check_passes_relabelled_answer`, `guard_gateway_accuses_with_replaced_key` | They read a row with notes. | The format changed. |
| The latter, and `guard_omitted_log_verifies_false_step` | Their proxy matches `/api/proof?notes=apart` too. | Without that, the second **passed while it left nothing out**. |
| `code_renewals_hide_the_change` | It waits 1 s before its first write. | The lab's links can now come 120 ms before it. They are then causes too, as in 0.3.0. |

At fedafabc, one asker's output in `promise_timed_out_effects_verify_a_lie` ended at about 64 KiB, with no message. Its exit code was not kept, and the
cause is unknown. A copy that kept exit codes, a test with stopped writers, and the run at 55c7f089 did not show it again.
