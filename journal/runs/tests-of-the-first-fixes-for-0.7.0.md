# Tests of 0.6.0, and of the first fixes for 0.7.0

Each tester was a model that had not written the code, with the brief, the promises and the known bugs. All ran real processes on one machine of 32 cores, which was often four times oversubscribed.
A find repeats, and passes without its trigger. Each has an entry in [bugs/](../bugs), or is a [known issue](../../docs/known-issues.md).

## Of 0.6.0

| part | what held | finds |
|---|---|---|
| The core under faults, with a record checked against the promises. Seeds 101 to 108, 201 to 206, 301, 302 | 13,565 confirmed writes and 23,406 answers | 3: a forged route verified at a node that was down, and two about clocks |
| The operator's tools. Seeds 9101 to 9702 | 17,797 confirmed writes | 6: four of `accept-loss`, a rebuilt node called a liar, and a roster change that stopped a node |
| Clients and feeds | 45,017 confirmed writes | 13, most of them feeds that vouched for what they had not seen |

All are fixed, but for [a choice that `accept-loss` takes](../bugs/an-accepted-loss-takes-a-standing-choice.md).

## Of the fixes

| fixes | what held | finds |
|---|---|---|
| Late writes, copies, cut reads, the tap's session | | 4 regressions, all fixed. FRR's start-up timers, which 0.6.0 uses up too, are open. |
| Forged offers, saved answers, cut-offs, cures | 56 questions behind a liar named it. No complete one of about 6,600 answers changed through deaths and cuts. 61 cures worked. | 4 regressions: one forged older file passed `check`, two kinds of true ones did not, and a missed slot named an early tick. A break of P25 was left from 0.6.0. All five are fixed. |
| The archive, damaged votes, readmission, sealing after a stall | 99 kills of all nodes lost none of 2,091 writes. No honest machine was called a liar in 43 readmissions. Eight stalls on 20 or 30 nodes never said `RECOVER`. | 2 regressions and a partial `drop`, all fixed. Inputs that `accept-loss --without-archive` gives up do not return. |
| Lost notes, large questions, `RACKS` | With the notes deleted, none of 1,084 answers in 17 scenarios turned partial. `changes` matched a count of 121,401, or had a gap, under nine faults. | 1 regression, which is fixed. Four even racks can stop the sealing, as on 0.6.0. |
| A rolling upgrade from 0.6.0 under faults: seeds 660101 to 660103 of the history checker, and nine of 66202 to 66232. Clocks and queues. | None of 14,301 confirmed writes was lost. 264 questions across releases agreed, but for the digest of `changes`. The first cures of 48 stories worked. | 1 regression and a cure that turned a clock back, both fixed. Four answers about leases omit a cause, as on 0.6.0. |
| Feeds and the tap | 21 refreshes purged nothing wrongly. 438 answers beside outside writes, and 269 beside two taps, had no wrong one. | 3 regressions that are open, each a gap or a marked stop. Two feeds of one millisecond, which is fixed. |
| Most fixes of the finds above | 5,266 confirmed batches through 21 faults, 17 forms of `drop`, and 18 printed commands | 4 regressions. Two kinds of older answer with causes moved between bursts passed `check`, and a `why-not` omitted a lapse beside a ban. Those are fixed. A cure that is lacking is open. |

The last row's fixes have had no tester of their own. Most new tests were not run with their fixes taken out, although each case failed before its fix.

## The outside cases

At `607e4f4d`, 295 of 315 held. One more has been fixed since, and 15 [still fail](../open-bugs.md#cases-that-still-fail). The four `slow_` ones were not run.
`scale_get_of_a_busy_table_takes_a_minute` and `stress_gone_of_one_task_is_quadratic` missed their times while the machine was ten times oversubscribed. On a quiet one they took 3 and 15 s, where 0.6.0 took 2 and 14.
Two could not be set up: `ops_old_nodes_loss_says_retry` lacked its old build, and `stress_busy_gateway_blames_question` did not overload the gateway.

## Changed tests

A second reader found `withheld`, `older`, `seals` and `slow_tests` stricter, and `files`, `notes/filed`, `renewals`, `deadlines` and `changes` rightly changed.
`cures/fleets.rs` and `reruns.rs` now allow a gap at a dead node until it is cut off, [by design](../decisions/gaps-and-faults-only-grow.md).
In `notes/filed.rs`, `a_verdict_that_waits…` no longer covers a partial answer. The simulator's judge rightly reads snapshots beyond a hole, but `matches_its_send` lets receives from there pass unmatched.
`a_gateway_that_ran_through_a_restore…` rightly expects a partial answer now, but checks no exit code. No assertion of the archive's tests was weakened.
The tap's test of two sessions with one address no longer has the first one outlive the second.
**Two judges of clocks are [looser than in 0.6.0](../bugs/a-guess-about-clocks-was-called-tested.md).** `remedies.rs` excuses a missing cure if every cure among the causes lowers a clock, and `overdue.rs` counts more renewals as due, in part on the answer's own word. The first was narrowed after both readers had objected. The lease test of `deadlines.rs` demands only that the last tick is not named.
`older/unrefuted.txt` gained two lines and lost one. The answers in `examples.txt` and `seeds.txt` were recorded anew, and not verified by that reader.

## Leads

None of these repeated, or there was no time to try.

- **The core, on 0.6.0.** A starved `why` lacked three leads (seed 91170301 of the check of the promises). A verified cause became an unverified lead (202, 203). Gaps said `retry` after an absence longer than the retention.
  Behind a `stale-belief` liar, `why` named a write from after the asked node died. With all nodes down, a question exits 1 and not 5.
- **The operator's tools, on 0.6.0.** A node sealed nothing for 150 s, with no `WAITING` (9702). `COPIES` stayed (9701). A retirement was held up for 48 s (9511). `roster apply` refuses to double a fleet exactly.
- **Clients, on 0.6.0.** Watchers got removals of messages that were absent. `replace` cannot shrink a full node. A forked `Node`, large ADD-PATH ids and BIRD's static next hops were not tried.
- **Copies.** A third copy that was shed was not replaced in 60 s. Spares that decline keep partial copies. Late writes filled a state to 150%.
- **Cures.** They are not least, as with `ttl(253)` where 40 would do. A low standby's cure moves the clock on, and names no rival. Those ahead in a counted queue are not named. A certificate that is not yet valid is `withdrawn`.
- **Mixed fleets** were not tried with an archive, full disks or a far gateway. The digest of `changes` differs with one node down, in both releases.
- **Load.** Small questions wait up to 15 s behind 50 medium `get`s, and 11 s on 0.6.0. With dead and lying keepers, `changes` takes 31 s, where 0.6.0 takes 11.
- **Answers.** In a partition (seed 7), a complete answer lacked absences that a partial one had. In a fleet of over 16, `why-not` blames correct links when a liar just off the path drops messages.
  After a `drop-acked` liar is readmitted, `get` about now still exits 4.
