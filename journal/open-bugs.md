# Open bugs, leads and untraced failures

[Known issues](../docs/known-issues.md) has the bugs that were shown. This has their seeds, and all that is only suspected or was not tried.
`sim S` is `inquest lab simulate --trace --runs 1 --seed S`. `rr S` is the judge of random rules with `INQUEST_SEED=S INQUEST_QUESTIONS=1`, and `rr16` adds `INQUEST_IDLE=16`.
`history` is `tools.history run --nodes 10 --seconds 100`, with 24 nodes for the seeds from 7320000.

## Seeds

| seeds | what breaks |
|---|---|
| sequence `56201731 start-in-turn:2 restore-notaries:1 compact:3 damage:0 replace-disks:2 restore-behind:0` | A write is a gap, and the judge says that its last copy was not destroyed by a fault. It lay above a damaged block of a branch that got no `BRANCH`, and then every disk was replaced. |
| sequence `56100355 marks:3 retire:6 accept-loss:5 restore-all:3 rebuild:4 restore-most:3 rotate:3 wipe-keepers:3 damage:3` | A write under a former key needs `--trust-tail`, since the next block is damaged. |
| sequence `56203597 marks:9 add:9 rebuild:0 restore-most:9 rotate:9 expire:9` | A write under a former key needs `--trust-tail`, although a node that saw its seal kept its disk. It is a gap until then. Untraced. |
| sequence `56304796 restart:0 restore-all:7 wipe:7 kill:7 backup:8 expire:7 add:0 restore-most:9 damage:7` | A write is a gap, although five nodes have its block. Untraced. |
| sequences 810316, 811106, 510147, 510170 | They pass at `d22b1fee`. What mended them was not traced. |
| `sim` 47000000762 | `effects` of a link's new cost omits a send that cites it, and shows a renewal that does. The old cost, given in the same tick, would have led to that send too, so the judge is probably too strict. |
| `sim` 47000001085 | It took over 120 s on a busy host. Not rerun. |
| `sim` 20000002579 | It takes 300 s of CPU. |
| `rr` 79000002334 | `why` of an address omits two changes that cancel out, and so keep the shorter prefix that it falls back on at its value. That prefix has no burst, and gets no trials. The named cause is right and suffices. |
| `rr16` 80100001027 | `why` omits a reset that kept a fallback away. It came a millisecond before the cause and dropped only another message, so the peer counts as silent all along. The named cause is right. |
| `rr` 80300002459 | `why` calls a reset tested that did set the loss off, but was mended at once, after which another cause took over. The judge wants only that one. |
| `rr` 80000001723 | A link is put and dropped in one tick, just after a reset took a route. `effects` of the drop omits that loss. The judge may be too strict, since the loss came first. |
| `rr` 81000002307 | Both directions of a link are reset, and one is mended. `effects` omits a later loss that depends on the change. Untraced. |
| `rr` 81000003309 | A filter is dropped just before new rules that ignore it. `effects` calls a later route tested, although it would have come anyway. Routes have no trials, so citing an effect is enough. |
| `rr` 79000003134 | An address had a short spell with each of two prefixes. `why` explains the last, and does not name what began the other. The judge may be too strict, since a burst is of one prefix. |
| `rr` 10000400272, 10000400278, 20000400060, 20000400062, 20000400562 | `why-not` has a wrong outcome, a bystander or too few causes. In 20000400060 and 20000400562 it names a heartbeat that came after its deadline, and the judge asks for the clock too. The others are untraced. |
| `rr16` 60000100055 | `why-not` about an advert omits a lifted filter that turned the sender's route round. The cure of the cause that it names has that edit. |
| `rr` 700200239 | `why-not` says `never_originated` of an input that one rule lacks, while another rule has the thing, and waits for a choice and a count. Its cause and its cure are right. |
| An outside check of the promises, 5600411, at `d4342740` on a saturated host | No write was lost of 87,597. Two complete `why`s behind a liar had the same digest, lead and exit code, but the later, direct one had 30 more vertices, none verified, than the gateway's. Untraced; it may come from [following lost beliefs](logs-overrule-the-notes.md). |
| The same, act `old-notaries` | It restores without marks or `--backup`, so all earlier answers turn partial, as designed. Two saved answers then disagreed with `check`, probably for the same reason. The act has not run with `inquest restore`. |
| `history` 7310033, 7310063, 7320003 | `effects` of an origin ran out of time. Probably [mended](effects-ran-out-in-its-trials.md) with 7310088, and never reproduced. In the first, three links also lasted 18 s. |
| `history` 7310064, 7310082, 7320002, 7320003 | A seventh copy, for up to 48 s. Untraced. |
| `history` 5120004, 7310028 | A gateway's false gap after a total loss. Probably mended, and not rerun. |
| `sim` 20000002028, 20000000222, 12000002272, 12000001894, 20000000248, 31000001695; `history` 5120013; sequences 413, 2442, 47427 | They pass now, and were never traced. |
| `lab bench incident --nodes 1000 --rate 30 --window-s 20 --qps 3 --seconds 30`, 661207, on 0.5.0 | 17 of 90 answers were judged wrong in one run of three, and not kept. The benchmark dated a planted write by its last try, so a window could begin after it. That is mended, and is the likely cause. |
| `rr` 80000000178, 80000001680, 80200000068, 80200000396, 80200002228 | Wrong answers with a `ran_out` cause, on a build before its last fixes. Not run again. |
| `lab bench incident` on 300 nodes, 831461, at `a59c6cc9` | On a saturated host, four `why`s found no change where the benchmark expected a route. The route may never have come. Untraced. |
| `observed::sweep` 8101083, 8101886 | `effects` omits what a new source brought behind a closed gate, with no mark. `why` names an undone change, as untested. The 2,300 systems from 8100000 had 7 wrong answers in 54,826: two such omissions, and five bystanders of `why`, of which four were not read and may be unmarked. |
| Observed tables, read and not staged | A key that lags by several changes is `UNSEEN` if it goes and comes back, and `effects` then omits it. An edit that only time links is untested even if it is the only one. |

## Read or seen once, and not attempted

- Routers: after a leak that was filtered again, a window's `why` lists the leak as a tested cause of a path that does not need it. A path that lost the selection upstream has the outcome `filtered`.
  Edits of route maps are always marked. [The runs](runs/new-incidents-on-real-daemons.md#what-is-left) have the rest.
- Defaults: a gateway without a token answers a relay of its own user that adds no header, if that listens on a Unix socket or forks for each connection ([why](who-may-read.md)).
  Hosts that an earlier release listed without racks keep their witnesses ([why](assumed-racks.md)). A step of the clock after a boot still empties the tap's spool, which leaves a gap.
  The units in `deploy/` pass `systemd-analyze verify`, and have not run under systemd.
- Data: after two unmarked restores, one history can get no `BRANCH`. `roster add` before `recover` exits 1, and lists the node.
  `accept-loss` still orders the blocks of two branches by date, if no page that is left links either to the sealed head. An emptied notary reports a false margin.
- Answers: The cluster refuted a `why-not` of 0.4.0 with the same outcome and causes, and an `effects` that passes offline.
  In a partition, a node's past was a gap although its usual witnesses were in reach. A `LIMIT` line of `why-late` said that a hold was lifted, which it was not.
  Nothing proves that the exit code is as stable as the digest.
- Availability: a lying keeper holds up a restored node. The horizon was 20 s behind after all notaries were restored.
  A check of a time that may be real or the cluster's takes a refusal for ambiguity. Twice, a paused node of 0.4.0 stopped answering during an upgrade.
- Feeds: `why` of 1,200 quick observed changes takes 10 s. nginx's default limit of 1 MB breaks the page's export of a large answer.
- Recovery: damage in the middle of a notary's journal passes for a torn write, so that disk goes back unmarked.
  The horizon lagged by 11 and 21 s in the act `old-notaries`, with seeds 2016341 and 2016542, which held when run again.
- Dask and feeds: `why-not` of a task whose input was cancelled ends at its own release, and one that waits for a task in `no-worker` ends at that wait. `why-late` does not name a task that had the worker's only thread.
  A `Feed` with the default `renews` vouches for a subscription that died silently, and for a hung poller whose rows had changed at each poll. A table that it has yet to give counts as empty inside rules, and wholly if the feed began with `observe`.
  A restart of the node forgets the times of changes that no lease has covered yet, so a later one of the same key can still go back.
- `why-not`: the inputs of an excluded node are never tested. Where two cures each need two values that never stood, the inputs of only one may be named.
  The judge checks only the cures of questions about addresses, or beside resets or changes of rules, and not whether a cause is left out.
- Observed tables: a copy that lags two changes behind its source, beside a blip of its upstream that was undone, was blamed on that blip as a tested cause. No fix was confirmed.
  A `why-not` about a `no-export` path has an untested cause that it did not have.
- More answers: `effects` of a withdrawal listed a loss from 59 ms before it. No fix was confirmed. On 40 starved nodes, two `effects` exited 1 after 110 s.
- Routers: `why-not` about a next hop can add, as untested, a BIRD that does not send a route back to where it came from, and that router's edits (4 of 163 questions about random incidents on real daemons).
  A filter that is added to the tap's session shows only after 5 s without `show_config`. A session that BIRD's `disabled` shuts is still a guess.
- Tests: `overload::a_runaway_rule…` timed out once on half a core. `test_a_node_cut_off_keeps_logging_and_confirms_later` failed 2 of 908 runs, once probably by the loop that ran it. `deploy/absences.rs` and `clocks.rs` have fixed waits.
- Judges: [the review](runs/review-of-changed-judges-0.5.0.md) lists those that are still weaker than in 0.3.0. [A later one](runs/review-of-changed-judges-0.6.0.md) found that a partial answer beside a blind feed is not checked for bystanders.

## Sweeps that are owed

| sweep | run since 0.5.0, on changing builds |
|---|---|
| 20,000 simulator seeds | 240, at `45ee0cb4`, of which none broke |
| 100,000 random questions with no unmarked wrong cause | About 111,000 `why` and `effects`, with 30 finds; 13,500 `why-not`s, with 4; 12,000 of all verbs beside deadlines, with 5; 54,826 on observed tables, with 7. Those that are left are above. |
| 50 history runs in a row, and 10 on 24 nodes | Only those of CI |
