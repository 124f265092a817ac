# The tests and judges that 0.4.0 had weakened

An independent review of 25 places. Its verdicts are model-labelled. *Read* means that nothing was run.

## The simulator

[The patch](review-of-weakened-judges.patch) puts bugs in, one for each value of `BUG`. A draft of these judges caught `window`, `early`, `overwrite` and `doubtall`,
the last by the check that is now an expected failure. It did not catch `anytime`, and the demand added for that was not tried on it. `choice`, `retry` and `vote`
each went unnoticed in about 50 seeds, which may never have met them. So those four demands are unproven.

| place | verdict | now |
|---|---|---|
| A cause anywhere in the window | Too wide. | Over 5 s after a burst only if the log shows that burst to give the window's difference. |
| The answer's `retries` as links | The product excused itself. | Only in `why-late`, and only if the log has the earlier choice. |
| Any gap at a doubted or excluded node | Too wide. | A lost span must touch the question's time, at a restored node too. An exclusion must hold at the window's end. A doubt takes a rollback, and ends with its recovery. Which logs are doubted was left to [the second review](#a-second-review). |
| Answers from a lost history | They escaped the truth. | Each is judged when it is given. Questions by id are asked again, and compared unless their record was lost. A seal by former notaries is rightly refused offline (seed 5100000022). |
| Writes after a rollback | Too wide. | Every confirmed write that a sound disk had is owed, and so is each of the second history. A choice may wait only while the rules forbid it. A restored write was given, lies in a gap, and replaces no newer one. The manual lets unconfirmed writes return, so the old check was wrong there. |
| `find` omits an excluded node | Too wide. | Most other logs must have taken up the exclusion. |
| An absence in over 16 nodes | An excuse for one seed. | Removed. |
| Formats 1 and 2, shared signatures | Fair. | Format 1 records nothing. CI runs 24 seeds in format 2, and 30 new ones held. Only valid signatures are remembered, by key and message. |
| The operator of random rollbacks | Not part of this review. | |

Of 200 new seeds with a rollback (the even ones from 6600000000), 160 held under a draft of these judges. Two or more did not end in 60 s on busy cores
(6600000152, 6600000272). One showed the first bug below. All others had a doubt or a gap at a sound node. Some of those were the draft's mistakes: a node that is down at the recovery,
or that stopped with the restored ones, may be doubted, and a question by id has its record's time. The sweep was not repeated with the final judges.

| open bug | seeds | test |
|---|---|---|
| A small cell meets a liar's bad batch and names it. A block's cell acquits the same step, and nothing reopens it. | 6600000218 | `known_issue_a_large_answer_names_a_bad_batch_that_a_small_one_does` |
| `recover` doubts a node that kept its disk and never stopped. By reading, it takes the start of that log for a restore. | About 1 in 20 | `known_issue_a_node_that_kept_its_disk_and_saw_the_last_seal_has_no_doubt` |
| In a large fleet, `why-not` shows as absent what a node held for part of the window, and does not say so. | 9100000010 | `known_issue_an_absence_on_a_path_through_a_large_fleet_holds_for_the_whole_window` |

## The history checker

Each new demand fails on a doctored record. Both of CI's runs passed 4 times of 4, and two more with `old-quorum` passed.

| place | verdict | now |
|---|---|---|
| A folded step | Too wide. | It follows from its causes as other answers show them, or else from the true links. |
| A cause up to the window's end | Fair: the manual promises it, and only for the window's difference. | Unchanged. |
| Any file may be `doubted` | Too wide. | It takes a new gap for a true doubt of that node, by the window's end. The file must give its digest under the first roster. |
| The spans that `recover` names | The product excused itself. | Each lies between where `status` showed the log sealed and the node's return. `why-not` may still meet one of any age, since a lost input may be its cause. |
| A liar whose witnesses were restored | Too wide. | `recover` must have named the span, which ends with the recovery, and the answer must need it. |
| 5 s more for a lost tail | Fair: a burst vouches for the quiet before it. | Unchanged. |
| The allowance starts again at a kill | Fair: so does every kill's. | Unchanged. Nothing here bounds the time to a spare witness. |
| `recover` in restaged faults | An accepted cost. | Unchanged. Only `old-quorum` runs it, and `old-notaries` does not. |

## Read only

| place | verdict |
|---|---|
| `sim/losses`: `--trust-tail`, a gap after an old backup | Accepted costs. The old backup must still give every write. |
| `no_run_of_mishaps…`, `replace_the_past` | **Still weaker.** Random runs without a rollback have no operator, so a needless halt fails those. |
| Founders that sealed alone | **Still weaker.** Their test demands the halt that 0.3.0 did not have. |
| Format 2 | Witnesses standing in, and the thief's flood of heads, are **still untested**. Two tests of handovers run only in format 2. |
| Two golden digests | Tuples, changes, root and root causes must still be equal. The digests of those past answers did change. |
| Six former expected failures | They assert limits that the manual lists, and stay weaker unless a limit is lifted. |
| Random rules: `effects` | **Still weaker.** A second run of the product's engine acquits a key, and no receive or renewal is a bystander. |
| Random rules: `why`, `why-late`, `why-not` | The excuses for an instant, a fallback and a path's loop are **still there**. The other two were not looked at. |
| `wide` and `deep` wait out a lost task | Fair. That is set-up, and the answer is judged as before. |

## A second review

By somebody else, who also wrote none of the code. For random rules, each excuse was switched off in turn for about 600 questions from seed 5120000000
(1,500 for a repair), and most of them for the fixed seeds and the examples too. `verbs/doctored.rs` spoils right answers, and demands that the judge notice.

| place | verdict | now |
|---|---|---|
| Which logs are doubted | Judged for five seeds only. | `needless_doubts` judges every run. |
| Format 2: the thief's flood of heads | Untested. | `a_thief_of_an_old_key_cannot_fill_the_places_for_kept_heads`, on real processes. |
| Format 2: witnesses standing in | The product no longer does that, and the answer is partial. | `known_issue_one_witness_is_enough_in_the_second_format` |
| Two tests of handovers | One needs a retirement that moves three seats, as in format 2. | The other runs in both formats. |
| Two golden digests | Any other digest would do. Two releases gave different ones, so no later one can agree with both. | Those of 0.4.0 are pinned. |
| Six former expected failures | They asserted the fault. | All are expected failures again, each of its last assertion only. |
| `effects`: receives and renewals | The answer excused itself. But a message that is sent again with new causes is a true effect (seed 5120000241), and so is a renewed count (5120000075). | The log must show the renewal. For every vertex, the rules must link its key to the change. |
| `effects`: a second run, and a rival | The old check was wrong: the model has no passing values, and without either excuse it rejects examples. | They acquit only a key that the rules link to the change. They **still use the product's engine**. |
| `why`: a spell before an instant | The old check was wrong: what was undone before the window is no root cause. | What began the spell must be a vertex. |
| `why`: a repair | Fair. The model must show that the value needs it, and a fixed seed fails without this. | Unchanged. |
| `why-late`: a fallback, or a value that comes back | The manual calls neither a hold. No question needed this excuse. | Unchanged. |
| `why-not`: a path's loop | Fair. The failed condition is the true obstacle (seed 5120000037), and the model must have that path. | Unchanged. |
| `why-not`: long cures | Fair, by reading: it acquits only with a cure that the model has found. The sweep without it did not end. | Unchanged. |

The four stale cases need no new tests. The table below names the test of each, and `durability.rs` also asks `changes` about an accepted loss on real processes.

## Restaged cases

These five held on real processes once restaged. The proxy did cut the sender's log from all 12 proofs. It does not alter parts that are sent ahead.

| case | the project's own test |
|---|---|
| A backup with the notaries | `writes_survive_a_rollback_of_all_but_one_late_witness`, and `deploy/late_disks.rs` |
| `changes` hides a loss | `an_accepted_loss_is_reported_for_each_window_that_it_touches` |
| A relabelled answer | `an_older_label_does_not_pass_an_answer_without_its_pages` |
| A gateway with a replaced key | `a_proof_from_before_a_rotation_brings_no_evidence_under_the_old_key` |
| An omitted log | `no_page_that_is_left_out_turns_a_lie_into_a_clean_answer` |

## The 127 tests of 64719e0 that 0.4.0 lacks

Each name was followed to the commit that removed it. Successors were matched by name, not by their bodies. Those that are not below were renamed or restaged
in the same commit and file.

| gone without a successor of their own | count | why | what is left |
|---|---|---|---|
| `seal/tests/last_rows.rs`, `lapses.rs` | 18 | Eras replaced last rows, and rows no longer lapse. | `excluded.rs` |
| `seal/tests/rollbacks.rs`: notaries upgraded in turn | 1 | Likewise. | `deploy/upgrades.rs` |
| `lies/reruns.rs`: a busy node's region, and a message from beyond one | 2 | Trials run on all inputs. The other seven have successors. | `a_large_fleet_has_no_limit` |
| `lies/held_back.rs`: recent news spares the search | 1 | That was the bug. | `old_news_behind_recent_news_is_a_lead` |
| Witnesses that list a loss or stand in, and a notary asked late | 4 | Losses are in the seal. | Nothing in format 2. |
| `Kept` heads: the flood, the wait, a restart | 3 | Witnesses no longer publish them. | `sim/losses/replaced.rs` |
| Admissions by the block, and two tails under a former key | 3 | `recover` decides. | `a_tail_under_a_former_key_is_not_taken_up` |
| Format 1, and notaries of 0.2.0 | 3 | That code went. | `no_block_is_signed_under_a_roster_in_the_first_format` |
| `changes`: the ends of an admitted span | 1 | The verifier lists spans. | `deploy/replaced.rs`, which does not try the ends. |
