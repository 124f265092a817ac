# What the history checker found

The simulator runs the protocol's own code against its own idea of the truth. It has no real disk, no standard error, no
gateway and no load worth the name. So a second checker was written from the promises alone, in another language, and sees
only what an operator sees. [Its README](../../tools/history/README.md) describes it, and [runs/parts.md](../runs/parts.md#the-history-checker) has the results at release 1.

## Choices

- **Record first, judge later.** The clients assert nothing. One record can then be judged while it grows, and again after
  a check has changed, and the faults can come from any tool as a list of times.
- **A ledger that the load does not touch.** Each write gives a `deny` along with its `originate`. The load never gives a
  `deny`, so one `history` question reads back all of a node's writes with their times.
- **Routing is judged hop by hop.** A liar may offer any route, so shortest paths are no oracle. Each correct node must
  hold the best of what its correct neighbours hold, at an instant that is asked about after the partition has healed.
  This check found the worst of the bugs below, which broke no other.
- **A check counts its cases.** The first run reported no routing violation, from no cases. An essential check without a
  case now fails.
- **Expiry gets a cluster of its own.** A log file holds 4,096 blocks, so no run of half an hour deletes one. Short retention
  for the main cluster would have ended the check that writes stay for the whole run. So a second cluster, with 100 ms blocks
  and 120 s of retention, shares the machines and their faults.
- **Copies are tested by destroying them.** A machine goes for good, and then the three that witnessed its logs lose their
  disks, one at a time. Its nodes' writes must still be read back.

## Violations

| what broke | where | cause | state |
|---|---|---|---|
| A full disk ended all five nodes of a machine | real machines | Standard error was on that disk. The logger reported its own failure with `eprintln!`, which panics. | fixed |
| With one clock 2 s ahead, a route took 51 s to cross one link | real machines | Its batches waited 1 s for each peer's clock. The window took that for overload, and shrank to 32 messages a round trip. | fixed: each end says how long it parks batches |
| With that clock, after a cold start, a route took 34 s | real machines, after that fix | The window no longer shrank, but could not grow from the 128 messages of a reopened session. | fixed; shown by a test, not yet on real machines |
| A complete `find` changed | one machine | It left out a quarantined node, which was then readmitted. | fixed |
| A complete `why-not` had 184 vertices, then 183, then 184 | one machine | Its possible senders came from the latest roster. | fixed |
| 4 of 179 saved answers failed `check` | one machine, a liar that drips and withholds its log | A task failed along with others in its batch, and the offline check batches differently. | fixed |
| A complete `why-not` doubted a liar's vertices and named nobody | one machine, a `random` liar | A dispute was left unsettled without a gap. | fixed |
| A gap at a correct node never filled | one machine, a `random` liar | `effects` waited for the receiver to seal up to the liar's false date, in 2028. | fixed |
| A permanent gap was filed under the innocent end of a link | one machine | The limit on disputes named the receiver. | fixed |
| An audit of 20 s took 80 s | one machine, a liar that drips | The owner stayed the first source as long as it answered at all. | fixed. A liar that also withholds its log still took 61 s |
| A complete answer said that two correct nodes "disagree on what was sent", and named nobody | one machine, in 2 of 3 runs | One was readmitted with an empty disk and a new key. What it lost was signed with the old key, which is never held against a node. | The vertex now says so. It stays unverified, and no `lost_data` is named |
| After `roster rotate` of a correct node, an answer about that second stays partial | one machine, 1 question | Its peer still held a commitment under the old key, which vouched for nothing. | fixed |
| After a roster change, another asker's saved files failed `check` | real machines | An asker learned new versions but did not write them to `roster.json`. | fixed |
| A partial `why-not` verified vertices that the complete one lacks | real machines, in 2 questions | An absent link was left out if the same absence showed at its other end, which cannot be known while that end is unreadable. | fixed |
| After a key was rotated elsewhere, `put` to that node failed for good | real machines | A client that only writes met no seal, and so never learned the new roster. | fixed |
| `why-not` said `never_originated` of an input that a client had dropped minutes before | real machines, 10 of 690 questions | The search for a removal stopped after a fixed number of snapshots, and did not say so. | fixed: it says where it stopped |
| A complete `why-not` doubted a backdating liar and named nobody | one machine | The checker saw that the dates were wrong, but did not find the place where they fell. | fixed |
| Readmitting a liar under a new key changed 29 earlier answers. One went from 225 verified vertices and a name to 72 and none | one machine | Nothing signed with a replaced key counted, however long before. | fixed: it counts if the peer logged it before the change |
| Once logs had expired, questions within retention kept a gap at a correct node | real machines, 144 findings | The checker read an expired block, for a dead peer's last acknowledgement or for what an old send had replaced. | fixed |
| A permanent gap at a backdating liar, who was not named | real machines, 61 answers | It had dated a receive before its batch, and the checker looked only for a bad batch. | fixed |
| A question about the present was partial just after `roster retire` | real machines, 1 question | A correct node's row stood still for 3.5 s, and it came back with another witness. Not traced further. | open |

For the clock, two other fixes were considered and not built. Letting peers drag a node's time by 3 s would date the whole
fleet by its fastest clock. Believing a clock only 1 s past the seal would misdate correct nodes that hear of seals late.

No run lost a confirmed write, called a correct node a liar or verified a false step. Audits that exit with 3 under faults
had been a worry. Those that were traced had a plain cause: a window that a stopped node had not sealed, or keepers that were
killed during the audit. Once the faults were over, none was partial at a correct node that was running.

## Where the checker was wrong

| it reported | because | now |
|---|---|---|
| Nothing was saved | The question had been refused, so there was no answer to save. | Only an answer owes a file. |
| A gap that stays | It wanted the gap's own node named as faulty. A permanent gap may lie at the peer of a node that lied or lost its disk. | The gap must name a node that really did, by the list of faults. |
| Distrust without a name | The manual says that a replaced key convicts nobody. | Passes only if a vertex says so, of a node that really lost both key and disk. |
| A late horizon despite a quorum | It counted the notaries of a roster that had been in force for half a second. | Each committee needs its quorum while it sits. |
| A dead witness in the seal, 7 times in one second | That witness had been started again and was being sealed, but its fault was listed until all nodes of its machine recorded. | A fault also lists when it was `undone`. |
| A gap just after a partition had healed | It credited the asker with a `status` that had been sent before the question, but answered after it. | Replies count from when they came. |
| `not_originated` for a dropped input | The drop fell in the very millisecond at which the search had stopped. | Either outcome passes in that millisecond. |
| Statuses that fell with no further fault | More of a named liar's sends were disproved once their receivers had sealed, and an answer lists each offence once. | A newly faulty vertex counts as one. |
| A gap that stayed in an audit | It had stopped at a limit in the log of a liar that it named. | That is permanent. |
| A lost tail at a node whose disk had not been lost | A flipped bit and a kill can end the journal's replay early. Narrowing the excuses had gone too far. | Flipped bits can lose a tail. |
| Routes that had not converged | The prefix had been originated 0.2 s before. | A new prefix has the same 10 s as a fault. |

## Where it was too lenient

A second reader went through its excuses. Under the old ones, the gaps at the backdating liar above would have passed.

| it excused | now |
|---|---|
| A late horizon, if too many notaries had been down at *some* time in the last 10 s, or in any committee seen in them | Only if too many of the sitting ones were down at one instant. |
| Any gap at any liar | Only at one that hides its log. |
| A permanent gap that mentioned a liar, or a node whose disk had ever been hurt | The answer must name it, and the disk must have lost its tail by the window's end. |
| A status that fell, if the answer named any fault | It must name a further one. |
| A faulty vertex at a node named only for `lost_data` | That node must be named a liar. |
| Every write at a node whose ledger stayed partial | Each must be read back. |
| Every gap while two machines were away | Not at a node that is in reach. |
| All of a node's work while its clock was wrong, or while its backup aged | Only the restart. |

One promise was narrowed by the product. Without a quorum, a node used to confirm writes with any three nodes in reach, which
a replacement on the other side could never have found. Now it needs its sealed witnesses, and the check follows that.

## The second round

Bursts, leads, `known_liars`, a gateway that keeps findings, and accepted losses all came after the checks above. We
added ten checks for them.

- **Bursts are judged against `history`.** The clients ask both about one window, and the judge splits the list of changes
  itself. That needs no ground truth about routes, and the two come from different code in the product.
- **Jobs have ground truth.** A client submits small pinned graphs with no retries and evicts one output, so it knows every
  input and the one right cause.
- **One question is asked in five ways in a row:** through the gateway twice, directly, as the gateway's saved file, and with `--gateway`.

| what broke | cause | state |
|---|---|---|
| After `accept-loss`, 65 of 338 answers kept a gap that said "asking again may help" | Only queries about a whole window knew of the loss. The first fix missed windows in the sealed part, where the search for the lookback's start failed before any query ran. | fixed |
| A right question exited with 2: "no job `client-0-1` was found; did you mean `done(client-0-1)`?" | The search for typos read a log twice, and only the second read found the name. | fixed |
| A partial `effects` verified 651 vertices, and the complete one had none | For a node that is sealed only up to some time before the window, it explains the last sealed change. | fixed in 850c34d; a test in `losses.rs` holds it |
| A gateway's answer had gaps "the proof lacks its pages" at running nodes | Not traced. Two other logs were unreadable. One answer in 812. | open |
| A permanent gap between two correct nodes was gone when asked again | Not traced. Two answers, both to `why` about `route(_)`. | seen again below |

### Trying to lose a write

On 16 processes, a node confirmed writes, and three of the four copies were then emptied, rolled back, damaged or deleted.
The sound one started up to 30 s late. There were 25 mixes, most of them with sealing stopped.

| mixes | result |
|---|---|
| 20 | Nothing was lost, and no operator was needed. |
| 2, with only the owner's copy left | It waits for `accept-loss`, since it cannot know that it lacks nothing. |
| 2, with two witnesses rolled back to one backup and the third late | The unsealed writes were lost. The manual lists this limit. |
| 1, with the whole fleet rolled back but for one late witness | Sealed writes were lost. Started together with the rest, that witness saves them. |

Those three losses were silent, even once the sound witness was back. Since `ec7599e` it reports them. So an empty disk is
safer than a restored one: it does not pass for a sound copy.

### Where the checker was wrong this time

| it reported | because | now |
|---|---|---|
| 51 gaps at a node whose disk was lost 20 s after their windows | It had been down in between, so its lost tail was that old. | A tail ends where its node last worked. |
| Writes dated 4.7 s early | Notaries had started while the clocks were behind, and went on from the last seal. | That outage is allowed for. Paired clock steps only go backwards, since a start under clocks that are ahead leaves the cluster ahead for hours. |
| A burst that lacked its last change | That record only renewed the route's causes. | A renewal begins or ends no burst. |

### On real machines, at `ed1d9f8`

**35 of 42 checks passed.** No confirmed write was lost, no correct node was called a liar, no false step was seen verified, and no
complete answer changed. One run, of a release build: 80 nodes at 2,000 events a second on 16 VMs of 3 cores, and four client
processes on two VMs of 6. Four nodes told three kinds of lie each, and one of them withheld its log.

| | |
|---|---|
| faults, over 10 minutes | Five power losses, two of all machines; four partitions, one three-way and one one-way; all clocks an hour ahead for 15 s; a pause of the fleet; four machines emptied, three of them at once; two rolled back, one before its witnesses returned; flipped bits; two full disks; all disks at 20 operations a second; a twin beyond a partition; a rotation; a restart; a machine gone and retired; a total loss, accepted |
| events sealed | 162 million |
| confirmed writes; lost | 9,249; 0, apart from those of the one node whose every copy was deleted |
| answers (partial; through a gateway) | 11,150 (3,072; 4,286) |
| audits; saved files, which all checked | 959; 5,813 |
| the horizon on slow disks, at worst | 7.3 s |
| copies of a log, a minute after the last cold start | 3 to 7 |

| failure | checks | state |
|---|---|---|
| `why NODE 'route(_)'` took 69 s at the median, and 26 of 118 took over 120 s. Those that were looked at read all 80 logs, 36 to 155 MB, for under 100 vertices, and took 2 GB each. They saturated the clients' machines. | `exit_codes_match`, `service_goes_on` | fixed since: [one-rule.md](one-rule.md#a-wildcard-followed-every-key-upstream) |
| Three of those had a permanent gap at a correct node: "more resets or disputes than can be settled". | `gaps_fill_after_healing` | fixed since, if a log was unsealed or out of reach: [too-many-disputes.md](../bugs/too-many-disputes.md) |
| After five `roster retire` in a row, many rows stood still for about 6 s, and 21 questions about the present were partial. The first round saw 3.5 s after one. | `gaps_fill_after_healing` | open |
| Six `find` questions lacked a running node's sealed log, within 20 s of one another. The saturated clients may be the cause. | `the_past_stays_answerable`, `gaps_fill_after_healing` | not traced |
| A record that only renewed a route's causes was listed as a burst, or as the end of an earlier one. Two questions. | `bursts_match_history` | fixed since, and checked on one machine only |
| One node had no sealed head in the first second of the record, before any fault. | `nodes_come_back`, `copies_return_to_three`, `gaps_fill_after_healing` | The clients had started before the fleet was sealed. |
| Three nodes kept a witness that was beyond a partition, while its twin ran on their side. | `copies_return_to_three` | The twin was probably serving as that witness. Not confirmed. |

Every write was read back, but the run was stopped during the last round of questions, and before the last audit of each node.

| check | cases | broken |
|---|---|---|
| `confirmed_writes_stay` | 96,541 | 0 |
| `every_write_is_read_back` | 32,924 | 0 |
| `state_follows_writes` | 17,071 | 0 |
| `the_present_has_every_write` | 737 | 0 |
| `inputs_were_given` | 100,763 | 0 |
| `recorded_time_is_true` | 9,030 | 0 |
| `causes_are_the_writes` | 260 | 0 |
| `verified_steps_follow` | 105,554 | 0 |
| `verified_is_connected` | 3,887 | 0 |
| `bursts_match_history` | 1,986 | 10 |
| `route_causes_are_relevant` | 1,579 | 0 |
| `leads_are_kept_apart` | 731 | 0 |
| `job_inputs_were_given` | 4,188 | 0 |
| `a_done_job_is_explained_whole` | 281 | 0 |
| `an_eviction_is_the_cause` | 282 | 0 |
| `no_correct_node_is_called_a_liar` | 15,112 | 0 |
| `only_hurt_disks_lose_data` | 31,868 | 0 |
| `distrust_has_a_name` | 115,270 | 0 |
| `liars_are_named` | 2 | 0 |
| `proven_liars_are_flagged` | 884 | 0 |
| `saved_files_check` | 5,813 | 0 |
| `complete_answers_agree` | 3,079 | 0 |
| `causes_hold_still` | 2,148 | 0 |
| `statuses_hold_still` | 3,079 | 0 |
| `records_hold_still` | 293,231 | 0 |
| `seals_never_fork` | 14,873 | 0 |
| `horizon_keeps_up` | 1,809 | 0 |
| `a_stale_horizon_is_marked` | 2,067 | 0 |
| `only_the_sealed_is_answered` | 11,150 | 0 |
| `the_sealed_past_is_not_refused` | 4,375 | 0 |
| `only_the_expired_is_too_old` | 12,089 | 0 |
| `gaps_are_listed` | 11,150 | 0 |
| `asking_again_only_fills_in` | 735 | 0 |
| `gaps_fill_after_healing` | 4,654 | 29 |
| `exit_codes_match` | 25,345 | 26 |
| `service_goes_on` | 10,004 | 7 |
| `writes_go_on` | 7,323 | 0 |
| `the_past_stays_answerable` | 7,117 | 2 |
| `nodes_come_back` | 106,570 | 3 |
| `copies_return_to_three` | 106,570 | 42 |
| `operations_work` | 27 | 0 |
| `routing_converges` | 3,831 | 0 |

### Again, at `23beb73`

The same fleet, with 3 minutes of faults: two power losses, a partition, a pause, an empty disk and an old one. 41 of 42 checks passed.
None of 3,073 confirmed writes was lost. The wildcard `why` took 1.9 s at the median and 59 s at worst. In 3 of 2,804 cases, the gap "it
has lost sends that it had signed" came without its `lost_data` fault, probably because the proof could not be fetched. That is open.

## The third round: three nodes from one backup

Since late witnesses [give writes back](taking-writes-back.md), the checker restores a node and two witnesses from one backup, alone and beside
another fault. Seventeen runs of about four minutes, each with 16 nodes at 200 events a second on a VM of 4 cores, debug build, in seven mixes of faults.
They confirmed 14,376 writes and lost none, but for those of logs whose every copy was deleted. Of the eight runs after the first fixes, six passed every check.

| what broke | cause | state |
|---|---|---|
| After `accept-loss`, a few gaps still said that asking again may help | Queries knew of the loss, but proofs did not. One needed a lost block to test an old acknowledgement. | fixed, and checked on the cluster that showed it |
| "It has lost sends" without its fault | The proof could not be fetched, and the gap called itself permanent all the same. Reproduced by leaving out each page in turn. | fixed |
| A doubt from a lost disk said that asking again may help | It said so whenever any other gap did. | fixed |
| Rows stood still during a run of `roster retire` | A seal takes heads only up to the roster that the seal before it handed over to. Nodes offered only their newest head, which stayed one roster ahead. They now offer the last that can be taken. On 24 processes, five retires made 6 nodes overdue before and none after; the oldest row fell from 4.8 to 3.9 s. One run each. | fixed |
| A gateway closed the connection on a large answer | It started the body's writer from outside its runtime. | fixed |
| "r-3 and it disagree on what was sent" is filed under the reachable node, while r-3 is not sealed that far | Five answers in one run. The gap itself is right. | open |

Two excuses were added. A write that only the late witness had may be listed at a later time, but the last of each tuple must hold in the end. And the
trail of a message that was sealed late may be unverified with nobody named, as the manual says.

The simulator found one more. Three witnesses refused a block whose roster they did not have yet, and then each asked the others for it, and not the
owner. A reply to a repeated question was also taken for the first, so the second waited 6 s. That log went unsealed for over 10 s.

## The fourth round: a new tester, and bad luck

One check was tightened first. A write that a late witness gave back had been excused from every ledger for good. Now a ledger about its
first time must list it or have a gap, once that witness is back. That check found the gateway's defect below.

### On real machines

60 nodes at 1,000 events a second on 12 VMs of 2 cores, with three liars and four client processes. Both runs had the same seven minutes of faults: three
machines restored from one backup with the fourth late, three power losses (one of all machines), two partitions (one with a twin, one one-way),
two empty disks and an old one, all clocks an hour ahead, one clock behind, two full disks, slow disks, a pause of the fleet, flipped bits, a rotation and a restart.

| build | confirmed writes | lost | answers | checks passed |
|---|---|---|---|---|
| `83ab871` | 8,735 | 5 | 17,462 | 38 of 42 |
| `4a62fe8`, with drafts of `c549425` and `56b85c0` | 8,076 | 0 | 15,424 | 38 of 42 |

**No later commit was checked on real machines**, since none could be had.

### On one machine

| build | seed | nodes | faults | confirmed writes | lost | answers | checks passed |
|---|---|---|---|---|---|---|---|
| as the second above | 31 | 16 | mostly `one-backup` | 706 | 0 | 2,192 | 40; routing met no case |
| `7e68cdf` | 1 | 20 | drawn from all | 1,416 | 0 | 4,611 | 42 |
| `7e68cdf` | 32 | 16 | mostly `one-backup` | 1,382 | 0 | 4,680 | 41 |
| `79650f7` | 32 | 16 | the same | 1,438 | 0 | 4,423 | 41 |
| `ac2c041` | 2 | 20 | drawn from all | 2,011 | 0 | 6,014 | 38 |
| `ac2c041` | 33 | 16 | mostly `one-backup` | 1,972 | 0 | 5,133 | 41 |

Writes of a log whose every copy was deleted do not count as lost.

We also staged 38 mishaps on 12 processes, each leaving one sound copy. The late witness came back after five minutes, again and again, or while the owner was down. The
fleet was rolled back twice, or wiped but for one node. Only a spare had the copy. The rules changed in between. At `7e68cdf`, 35 lost nothing. One rotated
the owner's key, which is a stated limit, and two had clocks behind.

| what broke | cause | state |
|---|---|---|
| The gateway panicked on large answers, 150 times or more | The fix that the third round lists had not reached the main branch. | fixed in `e8a1fbd` |
| Five confirmed drops were overturned | Each had changed nothing, so only the owner's disk noted it. Minutes after the late witness had returned, that disk was emptied, and the old puts were restored. | fixed in `56b85c0` |
| After that, a permanent gap reached back to 1970 | The owner read past the fork while it was still fetching its older history. | fixed in `f4ea421` |
| Leads were `verified` | `b42855b` had kept their status. | fixed in `4d65872` |
| A gateway's complete answers lacked restored writes, for minutes | A lost span comes from the notaries. One that cannot be fetched leaves no gap, and a notary that times out once is not asked for 10 minutes. To see it, pause the notaries, ask five times, and resume them. | Since `8a95446` they are asked again at once, and the reproduction passes. That an unreachable notary leaves no gap is **open**. |
| All nodes waited for an operator, or sealing stopped | The fleet was restored with clocks behind, and a notary that was not restored drew it back. Accepting the loss then cost the writes confirmed since the restore. | **open** |
| `why NODE 'route(_)'` took over 120 s, or had gaps at correct nodes | The asker spends 90% of its time in `compare_stale`, probably on the whole table at each change of a link. Its fetches time out meanwhile. One `find` beside it had a gap too. | open |
| `why-not --gone` said `happened` of a drop up to 0.5 s before its window, twice | It counts a removal shortly before the window. The manual does not say so. | open |
| Two partial answers verified an origin that the complete one lacks | Not traced. Sealing had stopped, and the origin was not sealed to the end of the window. | open |
| Four answers through a gateway said that a node was not sealed far enough, beside its accepted loss | They cite an older seal. A direct question had only the loss. | open |
| Two nodes kept routes through a node that had been dead for 14 s | Not traced. It had just been restarted, and may have had the longer grace. | open |

## A run at `7397e41`

`run --nodes 16 --rate 200 --seconds 100`, on one machine, lost none of 596 confirmed writes and accused no correct node. 39 of 42 checks passed.
All three failures concern r-4, which had a `total-loss` and later an `empty-disk`. None has been traced.

| check | what the client got |
|---|---|
| `causes_are_the_writes` | `why-not --gone` about one of its inputs said `never_held`, where `never_retracted` was expected. |
| `the_past_stays_answerable`, `gaps_fill_after_healing` | Questions about one job had the gap "neither it nor its witnesses served its log", before and after healing. |
