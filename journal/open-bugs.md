# Open bugs, leads and untraced failures

[Known issues](../docs/known-issues.md) has the bugs that were shown. This has their seeds, and all that is only suspected or was not tried.
`sim S` is `inquest lab simulate --trace --runs 1 --seed S`. `rr S` is the judge of random rules with `INQUEST_SEED=S INQUEST_QUESTIONS=1`, and `rr16` adds `INQUEST_IDLE=16`.
`history` is `tools.history run --nodes 10 --seconds 100`, with 24 nodes for the seeds from 7320000.

## Seeds

| seeds | what breaks |
|---|---|
| [The independent check](runs/promise-checks.md#before-060), 14456899, act `crashes`, at `e1c72171` | A `why` took 88 s and 27 trips, and stayed partial for one log. Its owner was on an old disk, and its three witnesses were paused for only the first 6 s of that time. The machine was busy. Untraced. |
| `lab up --nodes 2400 --rate 20000 --liars 5`, 5802402, at `fa323597` on 160 machines | `COPIES` listed up to 1,568 logs, and 535 after five minutes. Untraced. The correct nodes that were cut off in that run were [hubs that fell behind](decisions/a-hub-that-falls-behind.md). |
| The same at `--rate 100`, 5802401, at `3dc6810a` on 36 machines | The fleet recorded over 1,200 events a node a second with every core busy, and went on so for four minutes after `lab rate 0`. Links kept resetting, and the horizon was up to 60 s behind. [Traced in part](decisions/a-hub-that-falls-behind.md#wrong-guesses), and not run again. |
| `lab up --nodes 2400 --rate 1000 --liars 5`, 6004001, on 500 machines of one core; 6004003 at `--rate 200 --tick-ms 500` | [Sealing collapses at the first rate](runs/a-thousand-machines.md), which was not run again with the last two changes. At the second the horizon passes 10 s now and then. Neither benchmark finished planting there, which is untraced beyond the long ticks. |
| `lab up --nodes 2400 --rate 20000 --liars 5`, 5804501, at `e1c72171`; `incident --qps 50`, 2840706073 | One `why-not` of 1,000 had a gap, "it depends on too many changes to try them all". It asked for a route's old value after a withdrawal, at a node whose link had become cheaper. Its cure was right. Untraced, and the client was overloaded. |
| The same, with `--silence-quarter` | The horizon fell 24 s behind, although three quarters of the machines ran. Liars among the notaries that were left probably denied the quorum, as with [three sites](runs/faults-on-real-machines.md). Untraced. |
| The outside case `guard_check_passes_relabelled_answer`, at `e1c72171` | It fails while it sets up, so it checks nothing. It uses the same reader of proofs as `guard_gateway_accuses_with_replaced_key`, which lacks the seals of format 5. |
| sequences 57103193, 57103010, 57104291, 57104894 | A second `recover` doubts a sound node's downtime. Two writes need `--trust-tail` although a witness has kept its disk. `COPIES` lists a retired log that is whole. [None is a silent loss.](runs/data-safety-on-format-5.md#5000-fresh-sequences) |
| sequences 810316, 811106, 510147, 510170 | They pass at `d22b1fee`. What mended them was not traced. |
| `sim` 47000001161, and the `effects` of 5600411 | A liar's send was verified, and later faulty with no new fault. The cause is [mended](decisions/cut-offs.md) and has a staged test. Format 5 changes the first run, and the second was never reproduced. |
| Not measured | The history check `only_the_silent_are_cut_off` has met only doctored records. |
| `lab up --nodes 96 --rate 2000 --liars 5`, 5803302, at `6918a969` over three sites | [Sealing stopped while a site was cut off](runs/faults-on-real-machines.md). Afterwards two `why`s and three `effects` ran out of time. Their gaps said "too large to follow", although that `effects` was complete when it was asked again. |
| `lab up --nodes 2400 --rate 20000 --liars 5`, 5803201, at `3ad67b1d` on 160 machines | Two nodes of a machine that had half of its CPU were [cut off](runs/where-the-time-goes.md), so three quarters of the answers were judged wrong. Replays now rest on such a node, which has not been tried there. |
| `sim` 47000000762 | `effects` of a link's new cost omits a send that cites it, and shows a renewal that does. The old cost, given in the same tick, would have led to that send too, so the judge is probably too strict. |
| `sim` 47000001085 | It took over 120 s on a busy host. Not rerun. |
| `sim` 20000002579 | It takes 300 s of CPU. |
| `ignored_inputs::sweep` 2734 | A clean `why` omits the cut of a backup that had passed the liar. No node in the answer held that offer, so this is the stated cost of notes as a node's own word. The judge is stricter. |
| An outside check of the promises, 5600411, at `d4342740` on a saturated host | No write was lost of 87,597. Two complete `why`s behind a liar had the same digest, lead and exit code, but the later one had 30 more vertices. [A bug with that symptom](bugs/a-late-seal-steered-the-leads.md) is mended. The run's answers were not kept, so it is not certain to be the same. |
| The same, act `old-notaries` | It restores without marks or `--backup`, so all earlier answers turn partial, as designed. Two saved answers then disagreed with `check`, probably for the same reason. The act has not run with `inquest restore`. |
| `history` 7310033, 7310063, 7320003 | `effects` of an origin ran out of time. Probably [mended](bugs/effects-ran-out-in-its-trials.md) with 7310088, and never reproduced. In the first, three links also lasted 18 s. |
| `history` 7310064, 7310082, 7320002, 7320003 | A seventh copy, for up to 48 s. Untraced. |
| `history` 5120004, 7310028 | A gateway's false gap after a total loss. Probably mended, and not rerun. |
| `sim` 20000002028, 20000000222, 12000002272, 12000001894, 20000000248, 31000001695; `history` 5120013; sequences 413, 2442, 47427 | They pass now, and were never traced. |
| `lab bench incident --nodes 1000 --rate 30 --window-s 20 --qps 3 --seconds 30`, 661207, on 0.5.0 | 17 of 90 answers were judged wrong in one run of three, and not kept. The benchmark dated a planted write by its last try, so a window could begin after it. That is mended, and is the likely cause. |
| `lab bench incident` on 300 nodes, 831461, at `a59c6cc9` | On a saturated host, four `why`s found no change where the benchmark expected a route. The route may never have come. Untraced. |
| `rr` 57013000346 | Trials have no change for a link's return within a burst. So `why` names a value that was given in its tick as untested, and does not find out whether it mattered. |
| `rr` 57040000060 | A lease and its clock were both set back a millisecond after a tuple came. `why` names the values that gave it, and the judge wants the later clock as a cause. |
| `rr` 57050000784 | `why` of a choice calls a tick tested that matters only with a heartbeat of an earlier burst undone. That meets the definition, but the judge does not look so far back. |
| `rr` 5750000538, 5750000090 | Both are marked, and the logs could settle them. `why-not` says `unknown`, since it does not guess the value of a choice that `N == M + 1` allows. `effects` lists a send that would have come anyway. |
| `observed::sweep` 57611547 | A value comes back within 4 s, just after a block came and went. The end of that block is an untested bystander. |
| `observed::sweep` 57700020 | `why --from` of a copy that a pause had frozen omits the quota that stopped a later value upstream. It marks another cause. Untraced. |
| `rr` and `observed::sweep`: [24 seeds of the last large sweep](runs/a-second-hundred-thousand-questions.md) | **Wrong answers that are not marked:** bystanders, and omitted causes and waits. Most are untraced. |
| `why-not` about a route that a paused node has yet to take, staged on six nodes | The cause, the message that waits for that node, is true and tested. Its cure also reconnects the next hop, and that reset has no vertex. |
| `rr` 15760000300, 57061000197, 57062000192, 5761000336, 57064000240, 57073000131; `rr16` with `INQUEST_VERBS=why,why-not,gone` 10273000003, 10273000036, 10273000098, 10273000171 | **Wrong answers that are not marked,** after [the closing pass](decisions/a-closing-pass-for-why-not.md). The last four are new, and fail on 0.6.0 too. |
| `rr` 10573000149, with `INQUEST_VERBS=why-not,gone` | It calls unreachable what would not help. |
| `rr` 10975100038 and 10988200072, with `INQUEST_VERBS=why-not` | The judge demands a cure where the only one turns a clock back. The answer is marked, and looks right. |
| [Sequences with an archive](runs/sequences-with-an-archive.md): 2784, 2309, 2588, 2418, 10396 and others | Gaps that stay, a sound node that admits a loss, and a `RECOVER` that does not end. About 2,200 of the 5,000 were run, on changing builds, and none after the last fix. |
| `lab up --nodes 2400 --rate 5000 --liars 5`, 7502121 | [Restarts take 26 and 51 s, and a stall makes running nodes overdue.](runs/sealing-after-faults-on-2400-nodes.md) A starting node rebuilds its state only after its first seal, which may be why. |
| The same, 7502111; `incident`, 1769275153 | One answer named a real reset and not the planted change. Untraced. |
| `lab up --nodes 2400 --rate 20000 --liars 5`, 7502131 | [Up to 8% of the answers](runs/where-the-time-goes.md) were partial apart from deaths, where 0.6.0 had under 1% on another seed. Untraced. |
| `lab bench cost --nodes 200 --rate 10 --window-s 30 --seed 3` written at `daa4e96b`, asked with `--seed 1 --cold --qps 10 --seconds 30` | Three `why`s behind a lying hub take about 100 round trips and 4 s of CPU. |
| `lab bench cost --nodes 500 --rate 100 --window-s 20`, 7502004, asked with `--seed 1 --qps 10 --seconds 15 --silence-quarter` | A partial answer about a hung job has one more gap than at `daa4e96b`. Untraced. The worst question takes 53 to 81 round trips. |
| `lab bench incident --nodes 1000 --rate 30 --window-s 20 --qps 3`, 7502501, 7502602 and 7503101 | [The p99 is 2.4 and 7.2 s, or planting fails.](runs/where-the-time-goes.md#1000-nodes-on-one-machine) Untraced. |
| The page's test `behind a TLS proxy…`, at `c8c9b8b5` | It failed once: the test's proxy replied 502 for a paused gateway. It probably reused a closed connection, and now opens one for each request. That cause was not shown. |
| The fleet with hunts in the test `costs` | Since `daa4e96b` its questions read 29% more pages, and its largest proof is 70% larger. It was recorded anew. Format 6 draws another fleet, and a lost try now asks for more; the two were not told apart. |
| The copies' tests with 10% of messages lost | A witness of a busy log [lacks its gaps for over 30 s](bugs/one-full-disk-filled-all.md) on 2 to 5 of 96 seeds, on 0.6.0 too. |
| `the_benchmark_of_lies…` in `inquest::lies`, 2288916978 | It failed once at idle priority, with eight times more work than cores. Untraced. |

## Cases that still fail

At `19fd22f9`, 310 of 315 outside cases held. Three are below, one needs an older release, and one [demands format 5](runs/review-of-tests-changed-with-format-6.md#a-script-that-is-itself-wrong). The slow ones were not run.

Each is a script in [tools/cases](../tools/cases/README.md), with its cause if that is known.

| kind | cases |
|---|---|
| Lost writes | `late_keeper_after_rotation`, `restore_beside_an_empty_folder_is_silent` |
| Leases | `lease_flap_omits_needed_member`, `lease_names_undone_lapse` |
| A false alarm | `late_keeper_calls_archive_damaged` |
| Outages | `limit_draining_a_queue_cuts_links`, which needs an order among a key's candidates in the engine; `tap_uses_up_frr_startup_timers` |
| Needless gaps | `limit_other_filters_make_why_partial`, `oncall_idle_dead_node_is_on_the_trail` |

## From the tests of 0.7.0

[Those tests](runs/tests-of-the-first-fixes-for-0.7.0.md) list their leads, with seeds. These were read or seen beside the fixes:

- [What the fixes cost](runs/what-the-first-fixes-for-0.7.0-cost.md) was measured in two runs on one machine, and not at all for recording.
- A change of any rule, or a node's own readmission, evaluates every key in one step. A node that is readmitted to a false index is named for `lost_data`, although no write is gone.
- `why` of a key that came and went in the burst in which the clock got its first value names the renewal, and not the tick. Behind over 64 rivals in a queue, `why-not` names none.
  The orders in which a cure is tried delay nodes, and not single links.
- `why-not` of a tuple that never stood may name the latest tick, and not the deadline's. A forged value that makes a derived count too low is not traced.
- A true `why-not` of 0.6.0 about a missed slot may still be `REVISED`, since today's adds the tick and has no lapse. Not run.
- An archived seal that leads to a roster with new keys may be signed with them. A notary on the older roster would then take it for damaged, and vote. Read, and not tried.
- Late writes: answers have their gap only once the first write is back. A keeper that trickles blocks holds the owner at 503 until another gives the branch.
- The spool of a tap of 0.6.0 has not been read by the new one.
- Only the searches for versions were made to [say when they are cut](bugs/a-cut-read-passed-for-a-whole-one.md). The other caps have not been gone through.
- The page: "Why?" on a flapping row explains only the last change, and offers no next question. After a quarantine, "What did it cause?" says that results still rest on a false step.
  "Where else did it change?" counts a minute each way, and fails for a tuple with a value. A job's question fills in a node for the next one, a window's subtitle can count one change, and a job that is gone is green.

## From the tests of the speed work and format 6

[The counts and leads](runs/tests-of-the-speed-work-and-format-6.md) are in their report. [A review](runs/review-of-tests-changed-with-format-6.md) lists the judges that are still looser than in 0.6.0.

## From a trial of the manual

[That trial](runs/a-trial-of-the-manual.md) saw these on a build of 0.6.0 from before `fc73c0a0`. None has a test.

- `why-not` can give a far-fetched cure. Under the run's rules, only `dns1` had `serves(dns, 10)`, and `lb2` had no inputs. `why-not lb2 dns` named three inputs that would make `lb1` a server, and had no other cure. `balancer(lb2)` at `dns1` and `backend(dns1)` at `lb2` would do.
- With FRR 8.4.4, a neighbor's `shutdown` 11 s after a `network` edit was a `GUESS`, with both edits as untested causes. With no other edit for 25 s, it was tested.
- `lab lie` has no kind that ends a lie, so a rebuilt lab node lies again under its new key.

## From incidents under users' rules

[That run](runs/incidents-under-users-rules.md) left these:

- **`effects` omits a late change behind a key that never changed,** and any late one of routes or jobs that cites nothing of the asked change. `incidents::known_issue_…` shows the first.
  The cure is probably one more pass of `add_dependents_at`, at the window's end. It would read every heartbeat since the change, and was not tried.
- **`why-late` has no wait for a tuple that comes back,** if the held step shares no value with its key: `up(shop)` needs `tls(db)`, whose new certificate waited 9 s for `trusted(ca2)`.
- `why-late` counts all of a blocker's time, also that before the asked job was submitted: a backup in the only slot, or a lease that ran out.
- On observed tables, `why-not` names a block and not a ground that is missing too. Where `not broken(Rev)` bars a pushed revision, it names `broken` and not the push.

## Read or seen once, and not attempted

- Notes: no test covers the wait for busy notaries, the prefetch of a job's senders, or the bound on a file's compressed notes. With 6 of 7 notaries stopped, a `why-not` took 6 s, untraced.
  The links still cost each new window 2 to 6 ms on 2,400 nodes. `ignored_inputs::sweep` was not run again after its last fix.
- Notes: after a `recover` of a cluster that was founded before roster format 5, earlier notes are held against records, so an answer can newly name a liar whose false notes it had taken as its word.
  `why` at a liar does not show as a lead the loss of its backup route, if that came over a second before its false step.
- The [kernel](decisions/a-kernel-that-checks-drafts.md) runs no trials, so a draft can link a bystander of the same prefix or job, which then stays untested. The lists of observed tables are still the search's.
  Its boundary is module privacy and not a crate, the files that implement `Prover` have about 5,900 lines.
- Older saved answers: four true ones of 0.4.0 are `REVISED` offline. `crates/check/tests/lies/older/refused.txt` lists them.
  An edited older file can still invent `OLDER`, `OWNWORD` and `LEAD` lines. Those of `unrefuted.txt` omit a cause, or have one that is marked.
- The notaries' log of notes: on 2,400 overloaded nodes, several notaries still lacked a volume after five minutes, although no question had a gap. [One cause](decisions/one-log-of-the-fleets-notes.md#wrong-guesses) is mended, and the next run logged no such warning. Volumes are fetched on the auditor's thread, which yields to all others.
  Liars that withhold their notes make each routing question read their logs. Day 29 was never written, so its cost and the disk for 30 days are extrapolated.
  At 10,000 simulated nodes [the horizon is 8.5 s behind](decisions/seal-cost.md#10000-nodes). A former guest could wait for a seal for good, and no test covers that fix.
- Routers: a path that lost the selection upstream has the outcome `filtered`.
  Edits of route maps are always marked. [The runs](runs/new-incidents-on-real-daemons.md#what-is-left) have the rest.
- Defaults: a gateway without a token answers a relay of its own user that adds no header, if that listens on a Unix socket or forks for each connection ([why](decisions/who-may-read.md)).
  Hosts that an earlier release listed without racks keep their witnesses ([why](decisions/assumed-racks.md)). A step of the clock after a boot still empties the tap's spool, which leaves a gap.
  The units in `deploy/` pass `systemd-analyze verify`, and have not run under systemd.
- Data: after two unmarked restores, one history can get no `BRANCH`. `roster add` before `recover` exits 1, and lists the node.
  `accept-loss` still orders the blocks of two branches of one era by date, if no page that is left links either to the sealed head. An emptied notary reports a false margin.
- Answers: The cluster refuted a `why-not` of 0.4.0 with the same outcome and causes, and an `effects` that passes offline.
  In a partition, a node's past was a gap although its usual witnesses were in reach. A `LIMIT` line of `why-late` said that a hold was lifted, which it was not.
  Nothing proves that the exit code is as stable as the digest.
- Availability: a lying keeper holds up a restored node. The horizon was 20 s behind after all notaries were restored.
  A check of a time that may be real or the cluster's takes a refusal for ambiguity. Twice, a paused node of 0.4.0 stopped answering during an upgrade.
- Feeds: `why` of [a long burst under BGP's rules](decisions/one-read-for-a-long-burst.md) takes 20 s or more. nginx's default limit of 1 MB breaks the page's export of a large answer.
- Recovery: of the [restores that no disk shows](decisions/restores-that-no-disk-shows.md), only those to new files are caught. Witnesses forget that their folders are copies if they restart before the owner starts.
  The horizon lagged by 11 and 21 s in the act `old-notaries`, with seeds 2016341 and 2016542, which held when run again.
- Dask and feeds: `why-not` of a task whose input was cancelled ends at its own release, and one that waits for a task in `no-worker` ends at that wait. `why-late` does not name a task that had the worker's only thread.
  A `Feed` that only observes, with the default `renews`, vouches for a subscription that died silently. A table that a feed has yet to give counts as empty inside rules.
  A restart of the node forgets the times of changes that no lease has covered yet, so a later one of the same key can still go back.
- `why-not`: the inputs of an excluded node are never tested. Where two cures each need two values that never stood, the inputs of only one may be named.
  The judge checks only the cures of questions about addresses, or beside resets or changes of rules, and not whether a cause is left out.
- Observed tables: a `why-not` about a `no-export` path has an untested cause that it did not have.
- More answers: `effects` of a withdrawal listed a loss from 59 ms before it. No fix was confirmed. On 40 starved nodes, two `effects` exited 1 after 110 s.
- Routers: `why-not` about a next hop can add, as untested, a BIRD that does not send a route back to where it came from, and that router's edits (4 of 163 questions about random incidents on real daemons).
  A filter that is added to the tap's session shows only after 5 s without `show_config`. A session that BIRD's `disabled` shuts is still a guess.
- Askers: the [window of 512 jobs](decisions/asking-process.md#overload) does not adapt. On a link of a few MB a second, an overloaded asker still makes gaps, and brief questions wait with the rest.
  A command's `SIGABRT` at exit was never reproduced, so its fix is unconfirmed.
  The goals of 500 ms for a cold command and for a dying machine were not measured at scale, and the delays before a second source is asked were not tuned there.
  Findings are shared only under one seal and, but for confirmations, one window. A nearby command no longer uses the gateway's cache.
  No test has a relay replay a true, older seal. The case `guard_gateway_accuses_with_replaced_key` fails while it sets up, since [its own reader](decisions/the-askers-cpu.md#two-tests-that-were-owed) lacks the seals of format 5.
- [Beside 0.5.0](runs/large-questions.md), more answers had neither the cause nor a lead in `lab bench wide --shape storm` (seed 6100202) and `incident --silence-quarter` (6100208). One run each, and untraced.
  `changes` that runs out of its 10 s gives the first refusal as its reason. That can be "no sound copy", from a node that is no keeper, while the keepers are still counting.
- Large answers: on 2,400 nodes, a `why` through a hunt of 46 s took 72 s and had a gap at a correct node, "too large to follow". It was not kept. The replay of a fold's sender then scanned raw records, and may be why.
  The lead that `sim` 47000000816 lacked was mended by reading, since the seed now draws another story. No test pins the order of leads on the screen.
  `why` of a churned prefix beside resets takes [up to 45 round trips](decisions/leads-from-the-notes.md#what-is-left). Asked at a liar, one such answer had 46 leads.
  Read and not staged: a `why` can still omit a change that [decides between dead routes](decisions/leads-from-the-notes.md#a-change-that-decides-between-dead-routes), if it is off the route's way and the trials do not end with that route, or if no offer at either end of the period passed its node.
  A `why-not` on over 16 nodes seeks no further leads once it has a cure. It checks the path to each lead that it shows, but 0.5.0 read more trails, and could name a liar on those.
  No test has a second liar on a trail that only the wider look at a liar's news finds.
  `lab bench cost --nodes 200 --rate 10 --window-s 30 --seed 3` judges the `why`s of one cost rise wrong, for lack of that lead. The one that was read explains a later flap that a second liar forged, so the judge may be too strict. Untraced.
- Tests: `overload::a_runaway_rule…` timed out once on half a core. `test_a_node_cut_off_keeps_logging_and_confirms_later` failed 2 of 908 runs, once probably by the loop that ran it. `deploy/absences.rs` and `clocks.rs` have fixed waits.
- `why-not` of a value that stood only because a liar dropped a better offer names the filter that ended it, but first shows a cure of three edits where one would do. Only `lab bench cost --nodes 100 --rate 30 --seed 1` has shown it.
- Judges: [the review](runs/review-of-changed-judges-0.5.0.md) lists those that are still weaker than in 0.3.0.

## Sweeps that are owed

| sweep | run since 0.5.0, on changing builds |
|---|---|
| 20,000 simulator seeds | 240, at `45ee0cb4`, of which none broke |
| 100,000 random questions with no unmarked wrong cause | [Missed](runs/a-second-hundred-thousand-questions.md): 5 wrong causes in 100,205 on derived tables, and 7 in 69,700 on observed ones. |
| 50 history runs in a row, and 10 on 24 nodes | Only those of CI |

## Filed blocks

- Whole questions were measured only with a narrower check than today's, and on 80 nodes. See the [figures](decisions/filed-blocks.md).
- Recording is about 0.5 µs an event dearer in `examples/pack`, and was not compared on running nodes.
- The nodes spend 450 ms on a question on 2,400 nodes, against a goal of 20. [The bundles that it opens](decisions/the-cost-of-a-lookup.md) take more than the goal by themselves, and [each lookup serves a check](decisions/what-a-typical-question-reads.md).
- No liar of the lab files a stray record. Only `strays.rs` tests that lie.
- Proofs without a hunt are mostly 5 to 20% larger, and a whole batch takes about four times the bytes.

## The archive

- It takes 16.1 bytes an event on 2,400 nodes, against a goal of 14. See [the two forms](decisions/an-archive-of-whole-blocks.md). It has [run under faults](runs/the-archive-under-faults.md) on 12 nodes and in the simulator, but not against Amazon's S3.
- Notaries on disks that were restored without a mark [do not wait for a store that is down](decisions/what-the-archive-lacks.md), and seal a second history until it is back.
- Two lying witnesses can hold `recover` for ten minutes. No test has two. A liar with over 65,536 catalog folders in one log makes it exit 1.
- A plain copy to another bucket loses the checked versions, and `HTTPS_PROXY` is ignored. The policy's conditions were run against SeaweedFS only, and only to show that nodes pass them.
- No test forges the proof of sealing in a catalog.
- After `accept-loss` of a hole, a keeper that turns up more than `--hot` later gives nothing back, unless it has the log up to the loss.
  On 7 nodes, the first file of a log with an accepted hole was still on some disk after 200 s. That may have been the script's mistake.
- A spare that is released just before its keepers archive a file keeps its copy until that expires.
- The fleet's notes do not go there.
