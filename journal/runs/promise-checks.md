# Checks of the promises

The last run comes first. The rest are those between releases 0.2.0 and 0.3.0, in order, on one machine with each node its own process and 5% liars. The runs had four to twelve cores,
which were often saturated and shared with other work. "Load" is the load average of the whole machine, which has 32 cores. A run is *starved* where `status` alone took seconds. The commit is that of the binary,
a debug build unless marked "rel".

## Before 0.6.0

The independent check, with all nine acts and seed 14456899, on a release build of `e1c72171`. It ran once, four acts at a time on 32 cores. From its fourth minute CI ran beside it, at a load of 290 to 630.
It had 32 faults, 107,510 confirmed writes and 10,311 answers, beside those of the stories. There was no time to ask 147 questions of `crashes` again.

**No confirmed write was lost, no correct node was accused, and no false cause was found.** Three promises broke, and the other 27 that it checks held.

| promise | how often | cause |
|---|---|---|
| **P25** | 4 of 1,234 partial answers, all about one route in `stories-small` | **The product, since `1f91e83b`.** While a paused peer was not yet cut off, a `why-not` verified an earlier reset of its link. The complete answer says only that the peer was cut off, and lacks those two vertices. The outcome and the root cause are the same. |
| P19, P26 | 250 and 251 answers, all in `old-notaries` | The changed promise about restores. The act marks no folder and gives no `--backup`, so `recover` put all 20 logs in doubt from their start. Every gap after healing is permanent: that doubt, the notes that it covers, or sends that a restored node had lost. |

No answer exited 0 beside a fault, so the change to P14 was not met. One partial `why` took 88 s, which the check allows; it is [untraced](../open-bugs.md).
The horizon was over 10 s behind only where the check excuses it, as without a quorum.

| what it does not see | promises |
|---|---|
| Size and speed: 2,400 nodes, 30 days, CPU, memory and overload | P18, P38 to P42, P76, P77 |
| Expiry, compaction and the archive | P8, P71, P72, and all of `docs/archive.md` |
| Marked restores, `accept-loss`, late disks, former keys, and true loss of power | P45 to P51, and part of P1 |
| Upgrades, mixed fleets and older saved answers | P37, P75 |
| Users' rules, jobs, deadlines, cures and `tested`; false notes; a further liar on the way to a lead | P54 to P58, P70, and part of P10, P11 and P15 |
| Observed tables, the tap and the Python client | P60 to P69 |
| Wrong clocks, a dishonest gateway, and how soon a leader is replaced | Part of P13, P20 and P23 |
| Copies, racks, and routes through a restart | P30, P31, P43, P52, P53, P73, P74 |
| Access, monitoring, typing mistakes and the manual | P34 to P36, P44, P59, P78 to P81 |

## An independent check

It was written from the promises and the manual, and shares no code with `tools/history`. It has 20 nodes, or 40 for crashes. Its writes include those on the nodes'
sockets. After run 1 the load was lowered to fit the cores.

| run | commit | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|---|
| 1 | 041fc4d | 910001 | 3 crashes, 4 partitions | 87,616 | 4,350 | Starved, and stopped before its end. The horizon was up to 39 s behind, 371 writes were not confirmed, and 50 commands took over 120 s. No lost write or wrong answer. |
| 2 | 96f9f97 | 910002 | All notaries restored; twice a node and two witnesses | 12,448 | 653 | Held. |
| 3 | 5d017ca rel | 910003 | 4 partitions, roster changes, five notaries and an overdue node retired | 25,821 | 2,683 | **Broken:** 9 writes were dated 5 to 6 s early after a restart. One write beside a partition was not sealed in 10 s, while the run was starved and half of the nodes were overdue. |
| 4 | 392aa90 rel | 910004 | 12 crashes, disk faults and lost quorums | 74,298 | 1,401 | Starved. **Broken:** the horizon was up to 57 s behind, 66 writes were not confirmed, a node took over 45 s to return, 13 questions took over 120 s, and 3 last answers had a gap. No lost write or wrong answer. |
| 5 | 5456572 rel | 910005 | The fault that ended run 4, a twin, an overdue node retired | 18,081 | 307 | Held, with the cores to itself. The horizon was at most 4.2 s behind in the crashes, and the dates were true. |
| 6 | e0f3f30 rel | 910006 | 2 partitions, roster changes, five notaries retired, twice a node and two witnesses restored | 14,758 | 818 | Held. |
| 7 | a664773 | 180561 | 23, of all six acts | 88,490 | 8,504 | Held, at full load on 12 cores. The slowest question took 79 s. After all notaries were restored, `status` showed an older seal for 3 s, and exited 5. |
| 8 | a664773 | 303 | 11, of all six acts, three at once at full load; load 380 to 960 | 84,447 | 6,710 | Starved, and the crashes were stopped after two faults. **Broken:** 203 late horizons, 274 writes not confirmed, a node not back in 45 s, and 50 questions over 120 s. At least nine questions had a false permanent gap; see below. No lost write. |
| 9 | 2006142 | 291001 | 6: restores, roster changes, retirements; load 160 to 300 | 23,081 | 1,563 | Held. |
| 10 | 19d06a3 | 303 | 13 crashes, 4 partitions; load 115 to 135 | 51,683 | 2,291 | Held. Here and in run 8, no liar that was named went unnamed later, which this seed had once shown. |
| 11 | bea2b0d | 291002 | As run 9; load 90 to 110 | 20,611 | 1,403 | Held. |
| 12 | 9db1f3b | 291003 | As run 9; load 100 to 365 | 21,507 | 1,471 | **Broken:** an answer that was saved while three notaries were retired exited 3 in `check` a second later. All else held. |
| 13 | 14ba432 | 291004 | As run 9; load 175 to 410 | 25,799 | 1,714 | Held. |
| 14 | 9f86ccf | 291005 | As run 9; load 75 to 230 | 27,343 | 1,827 | Held. |
| 15 | 457d403 | 371001 | As run 9; load 5 to 55 | 21,384 | 1,439 | Held. Three questions about the sealed past exited 1 in the second when all notaries were down. |
| 16 | 457d403 | 371002 | 13 crashes, 4 partitions; load 5 to 55 | 51,661 | 2,269 | Held. The horizon was 10.1 s behind 3 s after all nodes were started again, which the check excuses. The slowest questions took 25 s without a quorum, and 22 s with one. |
| 17 | 1560ce8 | 4801 | 23, of all six acts; load up to 400, and 1,450 when the crashes were read back | 79,025 | 4,274 | **Broken:** a complete `effects` later had permanent gaps, and another took over 120 s through a gateway. See below for both. There was no time to ask 119 questions again. All else held. |
| 18 | 1560ce8 | 4804 | 6, of four acts; load over 900 | 27,638 | 1,410 | Starved. **Broken:** 153 late horizons, 173 writes not confirmed, and two fleets not back in 45 s. No lost write or wrong answer. The restores and the retirement came later, and held. |
| 19 | 1560ce8 | 4802 | Roster changes, five notaries retired; load over 900 | 14,601 | 894 | Starved. **Broken:** 93 late horizons, and 35 writes not confirmed. No lost write or wrong answer. |
| 20 | 1560ce8 | 4803 | The same | 3,858 | 278 | Held. |

Runs from 9 on had at most half of the full rate of events and questions.

Run 4 also reported nine answers with no gap at a paused node. That check was wrong: it counts the pause from the fault's start, but a kill that comes first took over a minute, and
the node still ran. Pausing before the kill makes it right and as strict. Runs from 7 on have that change.

## tools/history

"CI" is the command in `.ci/run`: seed 1, 8 nodes, 50 s. Faults are counted as recorded, so one of several steps counts more than once. Writes are `put` and `drop` alone.

| commit | seed | faults | confirmed writes | answers | verdict |
|---|---|---|---|---|---|
| 00e9538 | CI | 9 | 124 | 481 | Held. |
| 00e9538 | 4101 | 29: restored witnesses and quorum, lying witnesses, one-way cut, move, access | 190 | 1,031 | Failed on 10 gaps and a reset. The new checks were wrong, and it holds under the corrected ones. |
| 96f9f97 | CI | 13 | 140 | 757 | Held. |
| 5d017ca rel | 4103 | 48, of most kinds, on 12 nodes | 268 | 1,971 | Failed on 8 writes and 6 gaps. The same. |
| e71ca41 | CI, 2 cores | 9 | 119 | 523 | Held. |
| e71ca41 rel | 4104 | 26: an upgrade from 0.2.0, then an accepted loss, clocks, a retirement | 243 | 1,186 | **Broken:** sealing stopped for over a minute in the mixed fleet, so writes and questions failed and links were reset. Fixed in aee2a10. No write was lost. |
| 392aa90 rel | 4104 | 24: the same upgrade, then new keys, rules and settings | 127 | 457 | Held. |
| 2fa3fae rel | 4105 | 36: restored notaries, twins, clocks, flipped bits, with false sends | 238 | 1,116 | Failed on 6 gaps. The check was wrong, and it holds under the corrected one. |
| 5d017ca rel | 4102 | 47, after expiry: retirements, restored witnesses and quorum | 1,588 | 4,418 | **Broken:** gaps in expired blocks, and a few at healthy nodes that were sealed a second or two late. Two checks were wrong. See below. |
| 2627808 rel | 4106 | 2: a boot with clocks a minute ahead | 87 | 337 | **Broken:** writes and the horizon were a minute ahead, and 36 questions about the leap were refused. |
| 2627808 | CI | 8 | 118 | 502 | Held. |
| 5456572 | CI | 8 | 118 | 574 | Held. |
| 4f82169 | CI, 2 cores, no partitions | 13 | 163 | 841 | **Broken:** seven copies of a log. |
| 4a06ffc | CI, 2 cores | 9 | 130 | 503 | Held. |
| 4a06ffc | CI, 2 cores, no partitions | 13 | 175 | 791 | Held. |
| f243ef9 | CI, three times | 12 in the first | 128 in the first | 581 in the first | Held. |
| 0e0bca1 | 4102 | 88, on 8 nodes with `--short-retention 30`: restarts, then kills and empty disks after expiry | 1,054 | 2,669 | **Broken:** one question had a gap under an expired record; see below. Starved for a minute before any fault, when the horizon was up to 21 s behind and six checks failed. Restarts and padding, outside the checker's own steps, hastened expiry. |
| a664773 | CI, twice, no partitions; load 600 to 860 | 4, 7 | 53, 137 | 348, 664 | Starved. One held. The other failed on a true wait of `why-late`. The check was wrong. |
| a664773 | 5101 | 39, after expiry; load up to 960 | 1,304 | 3,801 | Starved for 11 minutes before any fault, when six checks of time failed; four gaps at late nodes followed. The checks of leads and copies were wrong. Nothing else failed under the faults. |
| 2006142 | 5102 | 6: a flood, the longest absences, access; the liar floods and accuses; load 160 to 300 | 415 | 1,327 | **Broken:** seven copies of a log. The liar stalled for 12 s, which left five gaps with `retry`; another cluster stalled at the same time. The check of the flood was wrong. No link was reset. |
| 19d06a3 | 5103 | 13: an upgrade from 0.2.0, a flood, a move, flipped bits; load 140 to 180 | 335 | 990 | Held, but for the check of the flood, which was wrong in another way. |
| 19d06a3 | 5104 | 6 floods; load 80 | 128 | 477 | **Broken:** seven copies. No change of a flood was dropped. |
| bea2b0d | 5105 | 22, after expiry: clocks, quarantines, old and empty disks, a retirement; load 85 to 360 | 1,503 | 4,078 | Failed on two standing vertices. Both checks were wrong, and it holds under the corrected ones. |
| bea2b0d | 5106 | 60, of most kinds, on 12 nodes; load 85 to 115 | 393 | 2,127 | **Broken:** seven copies. All else held. |
| 14ba432 | 5107 | 2: a boot with clocks a minute ahead; load 270 to 370 | 88 | 374 | **Broken:** writes and the horizon were a minute ahead. No question was refused. |
| 14ba432 | 5108 | 19: an upgrade from 0.2.0, floods, access, new keys; load 370 | 270 | 553 | **Broken:** seven copies. All else held. |
| 9f86ccf | 5109 | 2 floods; load 150 to 230 | 84 | 345 | **Broken:** seven copies. All else held. |
| 2006142 to 9f86ccf | CI, 19 times, 12 of them with no partitions; load 50 to 370 | 7 to 13 | 116 to 174 | 479 to 881 | Held. |
| 457d403 | 371003 | 69, of most kinds, on 12 nodes; load 5 to 55 | 371 | 2,146 | **Broken:** seven copies of a log in 13 of 264 counts, from 20 s after all other nodes had been paused. All else held. |
| 457d403 | 371004 | 7: a flood, the longest absences, access; the liar floods and accuses; load 5 to 55 | 418 | 1,414 | Held, with at most six copies. |
| 457d403 | 371005 | 15: an upgrade from 0.2.0, a flood, access, a new key; load 40 to 50 | 333 | 1,001 | Held, with at most six copies. |
| 457d403 | 371006 | 2: a boot with clocks a minute ahead; load 40 | 88 | 464 | **Broken:** writes and the horizon were a minute ahead. No question was refused. |
| 1560ce8 | 480142 | 19, after expiry, on 6 nodes: clocks, kills, old and empty disks; load up to 400 | 1,404 | 3,198 | Held. |
| 1560ce8 | 480164 | 49, of most kinds, on 12 nodes; load up to 225 | 381 | 1,910 | **Broken:** seven copies. All else held. |
| 1560ce8 | 480192 | 17: the compound faults; load up to 400 | 99 | 573 | **Broken:** seven copies. All else held. |
| 1560ce8 | 480113, 480413 | 10, 6: an accepted loss, quarantines, retirements, access | 218, 259 | 1,335, 1,327 | Failed on five resets. The check is wrong; see below. |
| 1560ce8 | 480182 | 16: an upgrade from 0.2.0, new keys, quarantines, rules, access; load up to 220 | 231 | 897 | **Broken:** 19 files that a gateway saved failed `check`. Just after a readmission, one answer had a gap with `retry` at a healthy node, which was gone 17 s later. Six gaps at the flooding liar. |
| 1560ce8 | 480165 | 13: clocks; load up to 190 | 197 | 527 | Held. |
| 1560ce8 | 480100 | 2: a boot with clocks a minute ahead | 99 | 386 | **Broken:** writes and the horizon were a minute ahead. |
| 1560ce8 | 480175, 480475 | 4 each: the longest absences; the liar floods and accuses; load up to 330, and over 900 | 418, 270 | 1,207, 831 | Failed on 5 and 23 gaps with `retry`, all at the flooding liar, which sealed late. |
| 1560ce8 | 480464 | 48, of most kinds, on 12 nodes; load over 900 | 297 | 1,526 | Starved. **Broken:** seven copies, nine gaps with `retry`, and routes through a dead node that lasted 18 s. |
| 1560ce8 | 480492, 480482 | 10: the compound faults; 11: an upgrade, with no rotation | 73, 326 | 348, 985 | Held. |

[The checker's own entry](history-checker-excuses.md) has its wrong checks. Two more showed in the run with expiry. It gave logs 21 minutes to expire, and two nodes took
about 10 s more, which the manual allows. It also wanted exit 6 within 10 s of the retention's end, though a gateway's seal may be 60 s old.

## What starved cores cost

In runs 4 and 8 no confirmed write was lost, no correct node was accused, and no two complete answers differed. Of the writes that were logged but not confirmed in time,
all 561 at nodes that were read back and not retired were there at the end. Two things were traced.

- A question that ran out of *time* had a permanent gap, which called its part too large. An answer of 33 vertices was complete, then had that gap, and then was complete again.
  Pausing an asker for a minute shows it at 2006142, and no longer at 9db1f3b.
- A node outlived SIGKILL, with its port and its locks, until its `auditor` thread was scheduled, and that ran only on an idle core ([since fixed](../bugs/killed-node-lingered.md)). It took 8.7 s beside 16 busy loops, and a
  starved restart took 138 s. A guess that this thread also stalls a living node, by holding a lock, did not show beside three busy loops a core.

## Three cases at 457d403

`crash_flood_cuts_correct_link`, `crash_question_never_ends` and `code_gone_misses_late_task` each ran once, together on six otherwise idle cores. All held, in 53, 87 and 10 s.
The first and the last have failed on saturated cores, and this run does not show that they no longer would.

## Findings at 1560ce8

- **A gateway's saved answers fail `check` after a rotation.** The gateway keeps a known lie in the words of the roster of that time. Once a node that the lie cites has a new key, the
  checker adds "under a key that has since been replaced". It compares the sentences of `known_liars` as facts, and exits 1. To see it, have a node tell `false-obstacle`, save an answer
  about it through `/api`, rotate the node that the lie cites, and save and check another.
- **A large question that runs out of time has permanent gaps.** An `effects` of 4,061 vertices was complete in 13 s. On starved cores it took 77 s, and had 360 gaps that called it too large.
  ac4e99c changes that rule. These runs were not repeated on it.
- **One `effects` through a gateway gave no reply in 120 s,** at a load of 200 to 400. Asked directly, it took 16 and 25 s. The command took 8 s to die of SIGKILL, which points to a
  starved thread. Staged again at a load of 110, it took 8.5 s. The cause is not proven.
- **`short_absences_reset_no_link` is wrong after an accepted loss.** The node has lost its links with its log, but the check still counts it as a neighbour. The receivers' logs show that
  those resets retracted nothing.
- **Former notaries forged nothing.** All four keys of a cluster were replaced, and the old keys founded it again at its addresses. With the latest roster, direct questions and questions through
  their gateway exit 1, and `check` of their answer does not exit 0. A node's key, an operator's key and an unsigned version made no roster version. The old keys ran unaltered code.

## What is still broken

These runs show the following. The first two are in `EXPECTED_TO_FAIL` in `tools/history/judge.py`, and in the README's known issues.

| what | shown by | last seen at |
|---|---|---|
| After a quorum of notaries boots with clocks ahead, events and the horizon bear that time. | `--fault reboot-ahead` | 1560ce8 |
| Once three witnesses of a log have been silent together, seven disks can have it, for a minute or more. | Seed 371003; `--fault overload`, but not in every run | 1560ce8 |
| Once three or more of the notaries that sealed an answer have left or changed their keys, `check` can exit 3 for it with the latest roster. It exits 0 with the roster of its time. That is the price of [distrusting former notaries](../../docs/trust.md#former-notaries). | Save an answer, retire five notaries, and check it | 457d403 |
| On starved cores the horizon, writes, restarts and questions miss their bounds. | Runs 4, 8, 18 and 19 | 1560ce8 |

The README's [known issues](../../README.md#known-issues) have more, which no check reported at 457d403. These runs do not aim at them, so they stay open.

| kind | what |
|---|---|
| Lost data | A founder that seals alone on an empty disk; a log of which only a retired witness has the start; a choice that `accept-loss` cannot rebuild |
| Liars and keys | A liar that replaces part of its log after a restore of the notaries; two roster versions with one number; a node that missed a `revoke` |
| Causes | What `why` and `effects` miss, under rules with a loop and without; what `why-not` adds or leaves out; a readmitted node's last input in an earlier answer |
| Time | A message that waits out a pause of both its ends; suggested commands after fast clocks; an asker with a slow clock |
| Availability | Slow answers at 2,400 nodes; a correct peer that is cut off for passing on a flood; the memory of watchers that do not read; a `why-not` with over 262,144 causes; a gap after a lost acknowledgement |

Expiry and an accepted loss were last run at 1560ce8. Neither tool checks who may fetch a log, the page, or data of 0.1.0.
