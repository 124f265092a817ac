# Journal

Each entry describes its own time, so a later one may replace it. [The manual](../docs) describes today's product.
A patch beside an entry has the code that it discusses.

## Design decisions

- [2,400 nodes at a low rate](the-fleet-at-a-low-rate.md)
- [A benchmark that does not fence its incidents in](incident-benchmark.md)
- [A budget for spare witnesses](spare-budget.md)
- [A dead node is a gap only where the answer needs it](cut-offs.md)
- [A disk says that it was restored, and `recover` stops guessing](marked-disks.md)
- [A gateway that needs no trust](gateway.md)
- [An answer is checked once](check-once.md)
- [A judge for causes under random rules](judge-of-random-rules.md)
- [Less work in each verdict](less-work-in-each-verdict.md)
- [The last finds of the judge of random rules](last-finds-of-the-judge.md)
- [Whole kinds of wrong causes](whole-kinds-of-wrong-causes.md)
- [The listed wrong answers, by kind](the-listed-wrong-answers.md)
- [The logs overrule the notes](logs-overrule-the-notes.md)
- [Reading the notaries' log of notes](reading-the-fleets-notes.md)
- [A late seal steered the search for leads](a-late-seal-steered-the-leads.md)
- [A kernel that checks drafts, and older answers as drafts](a-kernel-that-checks-drafts.md)
- [One log of the fleet's notes](one-log-of-the-fleets-notes.md)
- [Older saved answers keep their own excuses](no-general-excuse-for-older-proofs.md)
- [A log says when its node was away](a-log-says-when-its-node-was-away.md)
- [A node never gives up data on a timer](never-give-up-on-a-timer.md)
- [Copies in a fleet that names no racks](assumed-racks.md)
- [Naming what failed to happen](naming-what-failed-to-happen.md)
- [Testing each cause of `why`, and each effect](testing-each-cause.md)
- [A passive tap](a-passive-tap.md)
- [Observed triggers are chosen by undoing them](observed-triggers-by-undoing.md)
- [What the tap adds to the wire, so that a trail can go on](what-the-tap-adds.md)
- [A proof is the set of pages that a reader touched](proofs-are-pages.md)
- [A question that ran out of time verified a lie](no-status-without-its-check.md)
- [A quick CI](quick-ci.md)
- [A quiet fleet](a-quiet-fleet.md)
- [A restart beside a silent witness](a-restart-beside-a-silent-witness.md)
- [A roster change moves little](a-roster-change-moves-little.md)
- [A start on two witnesses](hearing-every-witness.md)
- [A tuple that cites an input need not depend on it](effects-and-other-grounds.md)
- [Three witnesses rebuild a wiped node's log](three-witnesses-rebuild.md)
- [What old history costs each verb](history-that-an-answer-does-not-show.md)
- [A why-not runs a cure for each cause](why-not-tests-its-causes.md)
- [A why-not that does not grow with the fleet](why-not-in-a-large-fleet.md)
- [A why-not reads one path, and not its peers](why-not-along-one-path.md)
- [The slowest why-nots, and one that covers the fleet](slowest-why-nots.md)
- [Agreement among 397 notaries](seal-votes.md)
- [Askers read losses from the roster and the seal](askers-read-losses-from-the-seal.md)
- [Audits have their own thread](audits-have-their-own-thread.md)
- [Benchmarks that know the right answer](benchmark-design.md)
- [Causes and effects that were missed under rules with a loop](causes-under-a-loop.md)
- [Causes that only show across nodes](causes-across-nodes.md)
- [Confirmed writes that no seal had](confirming-at-the-seal.md)
- [Confronting peers without proving every message](confrontation.md)
- [Connections, queues and gossip](connections.md)
- [Copies and restarts, as built](copies-protocol.md)
- [Bursts that never end](bursts-that-never-end.md)
- [Copies are pulled, newest block first](copies-are-pulled-newest-first.md)
- [Depth: prefetch by key, not shortcuts in messages](depth.md)
- [Evidence is a claim with the pages that testing it reads](claims.md)
- [Folding the hunt](folding-the-hunt.md)
- [From one machine to a fleet](scale.md)
- [Giving up on a task, and not on its log](giving-up.md)
- [Holding the load to the asked rate](load-pacing.md)
- [How records become bytes](log-encoding.md)
- [Huge pages for askers](huge-pages.md)
- [Proofs in parts, and notes that come once](proofs-in-parts.md)
- [Judging answers by a lawful run](lawful-run.md)
- [Keeping old questions as cheap as new ones](old-history.md)
- [Keys that stay unpacked](unpacked-keys.md)
- [Large answers under the one rule](large-answers.md)
- [Large jobs: what was done twice](large-jobs.md)
- [A gateway past its cores](gateway-overload.md)
- [What a small question shares with fifty large ones](giving-way-sooner.md)
- [Leads while a quarter of the fleet is silent](leads-in-an-outage.md)
- [What 32 cores wait for in a large answer](large-answers-on-many-cores.md)
- [Large questions beside small ones](large-beside-small.md)
- [Large questions: old inputs, long tries, and many at once](large-questions-together.md)
- [Links that outlast a pause or a restart](links-through-absences.md)
- [Links: what to sign, when to tick, and how not to storm](links.md)
- [Measuring what a question costs](measuring-what-a-question-costs.md)
- [Moving a fleet to roster format 3](moving-to-roster-format-3.md)
- [Observed tables](observed-tables.md)
- [Old blocks as inputs and snapshots](the-cold-form.md)
- [One replay for many steps](cells.md)
- [What a peer's log costs](one-question-for-each-account.md)
- [Pages at rest, and what a page costs](packed-pages.md)
- [Thinner proofs at the full rate](thin-proofs.md)
- [One rule for "verified"](one-rule.md)
- [One set of plans, run in both directions](one-solver.md)
- [One sync a write](one-sync-a-write.md)
- [Only an operator recovers from a rollback](only-an-operator-recovers.md)
- [Other users of the machine could read logs](who-may-read.md)
- [Owners and witnesses stop guessing what a restore lost](keepers-stop-guessing.md)
- [Proving a key's version at a position](log-index.md)
- [Reading less of each log](directories.md)
- [Records filed by key](filed-blocks.md)
- [Recovering from full disks and partitions](full-disks.md)
- [Saved files that outlive their roster and their program](saved-files.md)
- [Sealing early for an urgent write](sealing-early.md)
- [Starting point: what was measured and dropped before any code](starting-point.md)
- [Storing derivations, or replaying inputs](stored-derivations.md)
- [Taking writes back from a late witness](taking-writes-back.md)
- [No date chooses a value](no-date-chooses-a-value.md)
- [An accepted loss costs only what no question could read](accepting-a-loss-by-pages.md)
- [Event ids and branches after a rollback](ids-and-branches-after-a-rollback.md)
- [The baseline](baseline.md)
- [The causes of a window](causes-of-a-window.md)
- [The fleet's inputs, without reading the fleet's logs](notes-in-the-seal.md)
- [The history tree](history-tree.md)
- [The links' protocol, as built](link-protocol.md)
- [The offline check of a wide answer](offline-check.md)
- [The seal's protocol, as built](seal-protocol.md)
- [The tail of everyday questions](everyday-tail.md)
- [The tail on 2,400 nodes](the-tail-on-the-whole-fleet.md)
- [Questions that were asked twice](relaying-notes.md)
- [The wait of a question about now](the-wait-for-now.md)
- [Threads, wakeups and the allocator](runtime.md)
- [Time that no clock accident can poison](cluster-time.md)
- [Trails through choices, and the time that something was held](through-choices-and-holds.md)
- [Trials run on the fleet's inputs, and logs check them](trials-on-inputs.md)
- [Trials that cost a path, and not a fleet](shortest-paths-in-the-model.md)
- [Each round of trials runs once](rounds-of-trials.md)
- [The waves behind the trail](waves-behind-the-trail.md)
- [What hidden nodes and false notes can hide](what-notes-can-hide.md)
- [Tries at the verdict, and what questions share](tries-at-the-verdict.md)
- [Typed words](typed-words.md)
- [What `why` explains](bursts.md)
- [What a seal costs at 2,400 nodes](seal-cost.md)
- [What a spare witness copies](spare-witnesses.md)
- [What a vertex costs under load](what-a-vertex-costs.md)
- [What a wave waits for](waits-and-threads.md)
- [What a why-not costs at each node](absences.md)
- [What a why-not names when no single change did it](standing-obstacles.md)
- [What a witness verifies of each block](witness-replay.md)
- [What an incident question costs, and what was removed](question-cost.md)
- [What changed, across a fleet](changes.md)
- [What recording costs, and what we did about it](recording-cost.md)
- [What the history checker found](history-checker.md)
- [What the liars got away with](hunting-liars.md)
- [What the simulator judges by, and what it found](simulator.md)
- [When a witness may drop blocks](when-a-witness-may-drop-blocks.md)
- [Where a large answer's time goes](large-answers-again.md)
- [Where the engine's time and memory go](engine-speed.md)
- [Which absence is the reason](reasons.md)
- [Who replays a log](drawn-replays.md)
- [Whom to ask, and how long to wait](hedging.md)

## Runs and reviews

- [A model review of the one rule](review-of-the-rule.md)
- [An independent review of the tests that 0.4.0 changed](runs/review-of-changed-tests-0.4.0.md)
- [Costs of the smaller answers](runs/costs-of-the-smaller-answers.md)
- [Fifteen new incidents on real daemons](runs/new-incidents-on-real-daemons.md)
- [The variants of `incident`](runs/harder-incidents.md)
- [Costs of 0.4.0](runs/costs-of-0.4.0.md)
- [The last 5,000 seeds of 0.4.0](runs/the-last-seeds-of-0.4.0.md)
- [A review of the smaller answers](runs/review-of-the-smaller-answers.md)
- [A review before 0.4.0](runs/review-before-0.4.0.md)
- [The last review of 0.4.0](runs/last-review-of-0.4.0.md)
- [Attacks on the checker](checker-review.md)
- [Checks of the promises after the new checker](runs/promise-checks-after-the-new-checker.md)
- [Checks of the promises before release 0.4.0](runs/promise-checks-0.4.0.md)
- [Checks of the promises](runs/promise-checks.md)
- [Costs after the new checker](runs/costs-after-the-new-checker.md)
- [Figures of the earlier releases](runs/figures-of-earlier-releases.md)
- [Fuzzers on 0.3.0](runs/fuzzers.md)
- [Independent testers](runs/testers.md)
- [Question figures](runs/release-1-question-figures.md)
- [Recording figures](runs/release-1-recording.md)
- [Release 1 against `7e68cdf`, side by side](runs/side-by-side.md)
- [Runs of single parts](runs/parts.md)
- [Scale](runs/release-1-scale.md)
- [The history checker excused too much](history-checker-excuses.md)
- [The known issues of 0.3.0, and the test of each](runs/the-known-issues-of-0.3.0.md)
- [The last sweeps of 0.3.0](runs/last-sweeps-of-0.3.0.md)
- [The reproductions of 0.2.0's bugs, on `d0f0f30`](runs/bug-reproductions.md)
- [The simulator excused what it should have found](the-judges-excuses.md)
- [What 0.3.0 cost after its first fixes](runs/first-costs-of-0.3.0.md)
- [What the fixes of 0.4.0 cost](runs/first-costs-of-0.4.0.md)
- [What we assume of libraries and of the file system](library-assumptions.md)
- [`everyday`, side by side with release 1](runs/side-by-side-everyday.md)
- [`incident` on real machines](runs/incident.md)
- [The tests and judges that 0.4.0 had weakened](runs/review-of-weakened-judges.md)
- [What the fixes of 0.5.0 cost](runs/costs-of-0.5.0.md)
- [Review of the tests that changed for 0.5.0](runs/review-of-changed-tests-0.5.0.md)
- [History runs at 3682a922](runs/history-runs-at-3682a922.md)
- [Review of the judges that changed after 3682a922](runs/review-of-changed-judges-0.5.0.md)
- [Review of marked restores](runs/review-of-marked-restores.md)
- [Review of the judges that changed for 0.6.0](runs/review-of-changed-judges-0.6.0.md)

## Bug stories

- ["Now" came from a notary that was cut off](now-came-from-a-notary-that-was-cut-off.md)
- [`+0100 EST` was read as `+0100`](abbreviation-beside-an-offset.md)
- [`--gone` omitted the drops that keep a count low](gone-omitted-drops-under-a-count.md)
- [`/ready` gave 200 without three kinds of copy](ready-without-three-kinds-of-copy.md)
- [`/ready` ignored a change of witnesses](ready-without-a-new-duty.md)
- [A `#` in a rack's name made two racks one](a-hash-in-a-rack-name.md)
- [A backdated acknowledgement passed as a loss that was long over](a-backdated-acknowledgement-posed-as-a-loss.md)
- [A backdated receive was listed as a gap at its correct sender](a-backdated-receive-was-its-senders-gap.md)
- [A backup after the lost seal's horizon left no gap](backup-behind-a-stalled-horizon.md)
- [A bad row stopped a feed for good](a-bad-row-stopped-a-feed.md)
- [A batch of a lost session excused a liar that ignored a later one](a-lost-session-excused-its-namesake.md)
- [A belief kept over a reset, at a position that its sender used again](a-belief-kept-over-a-reset-at-a-reused-position.md)
- [A block that no witness takes](blocks-too-large-to-copy.md)
- [A branch that a recovery had left stayed on one disk](left-branch-had-one-copy.md)
- [A branch that was set aside hid the sealed log's past](a-branch-aside-had-no-restarts.md)
- [A history that a second restore erased had no gap](an-erased-history-had-no-gap.md)
- [A restore that had cost sealed blocks passed for a power cut](a-restore-passed-for-a-power-cut.md)
- [Keepers fetched one block of a left branch again and again](a-left-branch-was-fetched-for-good.md)
- [A busy gateway blamed the question](a-busy-gateway-blamed-the-question.md)
- [A cause after its effect](a-cause-after-its-effect.md)
- [A cell read less than its steps](a-cell-read-less-than-its-steps.md)
- [A chain of choices was traced to its start](a-chain-of-choices-was-traced-to-its-start.md)
- [A change between two losing values was a cause in a large fleet](a-change-between-two-losing-values.md)
- [A change of rules altered answers about the past](new-rules-rewrote-the-past.md)
- [A change that cancels out, beside a choice or a reset](changes-that-cancel-beside-a-choice.md)
- [A clock that is set while the tap is down](a-clock-set-while-the-tap-is-down.md)
- [A clock without seals lost 17 s a day](a-clock-without-seals-lost-time.md)
- [A closed connection's backlog undid a later, confirmed write](closed-connection-undid-a-write.md)
- [A complete `why` gained vertices once a cut-off neighbour was sealed again](cut-off-neighbour-changed-an-answer.md)
- [A confirmed write was not what had been typed](written-elsewhere-than-typed.md)
- [A conviction hid the gap of an unsealed sender](a-conviction-hid-an-unsealed-sender.md)
- [A corrected clock misdated or stopped a feed](a-corrected-clock-misdated-a-feed.md)
- [A cut AS path had no mark](cut-paths-had-no-mark.md)
- [A cut of 4 s reset links](a-short-cut-reset-links.md)
- [A dead worker that waits for a retired one](a-dead-worker-waits-for-a-retired-one.md)
- [A default window got a kept time refused](default-window-past-the-retention.md)
- [A denial from 0.4.0 gave up a whole gap](old-denial-gave-up-a-whole-gap.md)
- [A destroyed node kept a row that nobody could read](a-destroyed-node-kept-an-unreadable-row.md)
- [A dishonest gateway can hide a loss after a restore](gateway-can-hide-a-loss.md)
- [A downgrade began the seals again](a-downgrade-began-the-seals-again.md)
- [A drop that a loss took was denied](lost-drop-was-denied.md)
- [A dropped message that its sender had lost](an-absence-beside-a-lost-send.md)
- [A failed comparison hid the input that another rule lacked](a-failed-comparison-hid-a-missing-input.md)
- [A failed Dask input was not named](a-failed-dask-input-was-not-named.md)
- [A failed read taken for a torn block](failed-reads.md)
- [A fallback lost its conditions](a-fallback-lost-its-conditions.md)
- [A false date let an altered send pass as verified](a-false-date-moved-the-lookback.md)
- [A false date was a gap at a correct sender](a-false-date-was-waited-for.md)
- [A false loss after a rebuild in the first roster format](open-false-loss-in-the-first-format.md)
- [A false rule from before the lookback was renewed](an-old-false-rule-was-renewed.md)
- [A false step that was held back hid its lead](held-back-step-hid-its-lead.md)
- [A false step was verified once a sender could not be read](unheard-senders.md)
- [A feed that outlives a restore](a-feed-that-outlives-a-restore.md)
- [A few notaries could move a question](a-lead-on-one-notarys-word.md)
- [A filter at a node that was away hid a withdrawal](filter-hid-a-withdrawal.md)
- [A fleet restored with its clocks behind](restored-with-clocks-behind.md)
- [A flood cut links between correct nodes](pressure-on-the-wrong-peer.md)
- [A forged batch hid that a rollback had taken its send](a-forged-batch-hid-a-rollback.md)
- [A founder that had sealed alone lost its writes without a word](lone-founder-lost-its-writes.md)
- [A founder that was paused did not listen](paused-while-listening.md)
- [A frozen gateway hung a command](a-frozen-gateway-hung-a-command.md)
- [A full spool never emptied](a-full-spool-never-emptied.md)
- [A gap at a node that does not exist](a-gap-at-a-node-that-does-not-exist.md)
- [A gap was permanent after three quarters of the time](permanent-after-three-quarters.md)
- [A gateway chose the question, the commands and the time](gateway-chose-the-changes.md)
- [A gateway kept a seal that the notaries had lost](a-gateway-kept-a-lost-seal.md)
- [A gateway's limits gave no refusal](gateway-limits-without-a-word.md)
- [A gateway's saved answers failed `check` after a rotation](gateway-kept-old-words-for-a-lie.md)
- [A held-back step still hid its lead](misdated-step-hid-its-lead.md)
- [A hold that was lifted for a moment hid the wait before it](a-lifted-hold-hid-the-wait.md)
- [A hole that grew after `accept-loss` counted as accepted](grown-hole-counted-as-accepted.md)
- [A job that could never finish was "just running"](stuck-job-called-running.md)
- [A key that ended between a restore and `recover` cost confirmed writes](a-key-ended-before-recover.md)
- [A killed node lingered on busy cores](killed-node-lingered.md)
- [A large committee slewed too slowly](slewing-in-a-large-committee.md)
- [A large question put off every refusal](a-large-question-put-off-every-refusal.md)
- [A last row stopped the seals](last-row-stopped-the-seals.md)
- [A last row was forgotten once it had returned](last-row-was-forgotten.md)
- [A late date, or an accomplice's early one, hid a lead](late-date-hid-its-lead.md)
- [A late keeper's part of a lost log could not be read](a-late-part-of-a-lost-log.md)
- [A lead lost its way past the liar](leads-without-their-way.md)
- [A lead's trail went through a false send](lead-through-an-equivocator.md)
- [A leader left out the notes](a-leader-left-out-the-notes.md)
- [A leap of the cluster's time reset every link](a-leap-of-the-clusters-time.md)
- [A liar picked older rules](older-rules.md)
- [A liar replaced its past after a restore](liar-replaced-its-past.md)
- [A liar that owed nothing was blamed for an absence](bystander-liar-blamed.md)
- [A liar's true step was faulty until its peer was sealed](true-step-of-a-liar-was-faulty.md)
- [A lie behind harmless departures](lies-behind-harmless-departures.md)
- [A lie from a long absence of the witness](lie-from-a-long-absence.md)
- [A lie from before a witness lost its disk](lie-before-an-empty-disk.md)
- [A lie in an old block that was damaged](lie-in-an-old-damaged-block.md)
- [A lie inside a folded hunt](a-lie-inside-a-fold.md)
- [A lie that was told while the witness was away](lie-while-the-witness-was-away.md)
- [A list's name hid its change](a-lists-name-hid-its-change.md)
- [A log erased for a seal without its row](erased-for-a-seal-without-a-row.md)
- [A log that turned up after its loss was accepted stayed lost](a-lost-log-turns-up.md)
- [A lone founder that was rotated or retired](lone-founder-rotated-or-retired.md)
- [A long hold time stopped a healthy node's log](long-hold-stopped-logging.md)
- [A long reason was cut in silence](reasons-cut-in-silence.md)
- [A long-lived stale route was denied](stale-best-paths-were-denied.md)
- [A longer prefix that came and went hid the cause of a window's difference](a-passing-prefix-hid-a-windows-cause.md)
- [A longer retention left short copies](longer-retention-left-short-copies.md)
- [A lookback that began in lost blocks kept sound pages from being served](lookback-in-lost-blocks-starves-other-tasks.md)
- [A loss before a log's first record left no gap](loss-before-the-first-record.md)
- [A lost acknowledgement left a gap for as long as its sender was away](a-lost-acknowledgement-left-a-gap.md)
- [A lost head made a gap of a node's whole past](a-lost-head-took-the-whole-past.md)
- [A lost selection among routes had causes that did not matter, and lacked some that did](lost-selection-among-routes.md)
- [A lost selection was blamed on whatever last touched the winner](lost-selection-bystander.md)
- [A message that had arrived was shown in flight](message-called-in-flight.md)
- [A message that was acknowledged before an absence](acknowledged-before-an-absence.md)
- [A message was "on its way" after its withdrawal had arrived](lost-withdrawal-called-in-flight.md)
- [A missed update was taken for a missed removal](a-missed-update-was-taken-for-a-removal.md)
- [A neighbour was excluded during a planned stop](neighbour-excluded-in-an-absence.md)
- [A new address hid its session](a-new-address-hid-its-session.md)
- [A new Dask worker, or the queue, hid a death](a-new-dask-worker-hid-a-death.md)
- [A new feed vouched for the tables of the one before](a-new-feed-vouched-for-old-tables.md)
- [A new key erased an admitted loss](new-key-erased-a-loss.md)
- [A new key hid an accepted loss from `status`](a-new-key-hid-an-accepted-loss.md)
- [A new node was not ready for a minute](ready-after-a-retirement.md)
- [A new rule for the asked table stopped the rerun](upgrades-in-a-rerun.md)
- [A new table's name was read as a job](new-table-read-as-a-job.md)
- [A node looped on rules that did not fit, and looked ready](unfit-rules-looped.md)
- [A node of 0.4.0 stayed at 503 in the middle of an upgrade](old-keeper-never-ready.md)
- [A node on a hung disk was ready](ready-on-a-hung-disk.md)
- [A node ran away from seals that slewed back](a-fast-clock-while-the-seals-slew.md)
- [A node that came back late after a restore admitted a false loss](late-return-admitted-a-false-loss.md)
- [A node that died before its greeting ended a feed or a watch](a-node-that-died-before-its-greeting.md)
- [A node that saw no seal ran ahead of the cluster's time](an-absent-node-ran-ahead.md)
- [A node that was away hid the withdrawal behind it](send-that-was-due-to-go.md)
- [A node that was killed as it came up waited for a silent witness](killed-while-starting.md)
- [A node that was rotated while it was down](rotated-while-down.md)
- [A node that was sealed late added a send to an answer](a-late-node-added-a-send.md)
- [A node was ready while it confirmed nothing](ready-while-nothing-was-confirmed.md)
- [A node with a new key put its gap at a healthy peer](new-key-put-a-gap-at-a-peer.md)
- [A node with a rotated key could not start on an empty disk](a-rotated-key-on-an-empty-disk.md)
- [A node without a rack became a witness of every log](a-node-without-a-rack.md)
- [A node's restart in a refresh kept a withdrawn route](a-restart-in-a-refresh-kept-a-route.md)
- [A partial answer verified what the complete one lacks](a-lead-verified-a-trigger.md)
- [A partial `why-not` verified what only a trial beside a gap had found](a-trial-beside-a-gap-was-verified.md)
- [A passing read error got a sound node named for lost data](read-error-named-a-sound-node.md)
- [A past `find` lost a node once the fleet had grown](growth-rewrote-find.md)
- [A pause of the whole fleet could reset a link](heartbeat-voided-the-renewals.md)
- [A pause stopped the rerun of `why`](old-value-behind-a-pause.md)
- [A pause while best paths wait](a-pause-while-best-paths-wait.md)
- [A paused node disconnected its watchers](pause-disconnected-watchers.md)
- [A paused node that kept a better offer from arriving](an-offer-that-never-came.md)
- [A paused tap vouched for a route that had gone](a-paused-tap-kept-its-lease.md)
- [A paused witness slowed a refill from compacted copies](a-paused-witness-slowed-a-refill.md)
- [A permanent gap for too many disputes, while a log was only out of reach](too-many-disputes.md)
- [A planned restart of the node dropped a feed's batches](a-planned-restart-dropped-batches.md)
- [A prefix that a rule refuses was `never_originated`](a-refused-prefix-was-never-originated.md)
- [A quarantined node's row needed a keeper's proof](quarantined-row-without-a-keepers-proof.md)
- [A quarantined node's row never returned](quarantined-row-never-returned.md)
- [A question about an address weighed too few prefixes](an-address-is-every-prefix-that-covers-it.md)
- [A question about an instant in the middle of a tick took quadratic time](a-question-in-the-middle-of-a-tick.md)
- [A question could run for hours](question-that-never-ended.md)
- [A question on busy cores gave no reply](starved-command-never-ended.md)
- [A question went on after its time was up](verdict-without-a-bound.md)
- [A quick `recover` doubted nodes that had never stopped](a-quick-recover-doubted-everybody.md)
- [A read error could hide an admitted loss](read-error-hid-an-admission.md)
- [A readmission after a restore looked like a replaced past](readmission-made-a-replaced-past.md)
- [A readmission before anyone knew of a restore hid sealed inputs](readmission-on-an-unknown-restore.md)
- [A readmission changed the past](readmission-changed-the-past.md)
- [A readmission filled a permanent gap](readmission-filled-a-permanent-gap.md)
- [A readmission hid sealed inputs](readmission-hid-sealed-inputs.md)
- [A readmission without a true end gave wrong complete answers](readmission-without-an-end.md)
- [A readmitted node dropped confirmed writes that a witness had](readmission-dropped-confirmed-writes.md)
- [A readmitted node that never ran again lost its sealed row](readmitted-node-that-never-ran.md)
- [A receive was verified with a date after its acknowledgement](a-late-date-hid-an-acknowledgement.md)
- [A refill dropped the sound pages of a damaged block](refill-dropped-sound-pages.md)
- [A refill stopped at the first hole](refills-stopped-at-a-hole.md)
- [A removed Dask plugin kept its lease](a-removed-dask-plugin-kept-its-lease.md)
- [A renewal is no change](a-renewal-is-no-change.md)
- [A renewal that only mended a false rule](a-renewal-under-a-false-rule.md)
- [A repeated retraction was named as the change](a-repeated-retraction-as-the-change.md)
- [A replaced key extended its node's row](replaced-key-extends-row.md)
- [A replaced key got a correct node called a liar](evidence-under-a-replaced-key.md)
- [A replaced past was answered before its witness spoke](replaced-past-was-answered-first.md)
- [A request could overflow a node's stack](address-that-was-none.md)
- [A rerun passed over a lost log](rerun-passed-over-a-lost-log.md)
- [A rerun that never ended, and one that was skipped in silence](a-rerun-that-never-ended.md)
- [A rerun took an unread log for a fact](reruns-beside-an-unread-log.md)
- [A reset that does not fit](reset-too-large.md)
- [A restart deleted the log of a node that was long down](restart-expired-a-standing-log.md)
- [A restart taken for a loss](restart-taken-for-a-loss.md)
- [A restarted tap invented a session](a-restarted-tap-invented-a-session.md)
- [A restore lost the rows of dead and retired nodes](rows-of-nodes-that-are-gone.md)
- [A retention that was raised offline made expired blocks count as missing](expired-blocks-were-owed-again.md)
- [A retired keeper held up an accepted loss](retired-keeper-drew-out-a-loss.md)
- [A retired node's own disk could not restore its row](retired-node-kept-its-own-row.md)
- [A retired or moved founder sealed alone for good](retired-founder-sealed-alone.md)
- [A retired rack took a log with it](retired-rack.md)
- [A retry on one worker](a-retry-on-one-worker.md)
- [A revocation succeeded, and reached no node](revocation-behind-a-retirement.md)
- [A revoked key came back as a node's](a-revoked-key-came-back-as-a-node.md)
- [A revoked key read from a node that had been down](reads-before-the-revocation-came.md)
- [A revoked key wrote at a node that had missed the revocation](revoked-key-wrote.md)
- [A roster change was dated into a node's absence](roster-change-dated-into-an-absence.md)
- [A roster version missed for good](missed-roster-version.md)
- [A rotation cleared a liar](a-rotation-cleared-a-liar.md)
- [A rotation during an upgrade silently dropped a write that 0.2.0 confirmed](rotation-during-an-upgrade.md)
- [A router's secret was logged](a-secret-in-a-description.md)
- [A run of bad leaders](bad-leaders.md)
- [A sealed time was refused with no notary in reach](no-notary-in-reach.md)
- [A sealed write was reported as not made](confirmed-before-logged.md)
- [A second lie under a new key](second-lie-under-a-new-key.md)
- [A segment that the machine dropped was heard](heard-and-never-taken.md)
- [A send that a directory hid](a-send-that-a-directory-hid.md)
- [A send that failed its condition had no further cause](stale-send-failed-a-condition.md)
- [A send that had arrived was shown as not taken](a-taken-send-called-untaken.md)
- [A send that was never sent was verified](sends-that-were-never-sent.md)
- [A send was verified although only a lead linked it to the question](verified-behind-a-lead.md)
- [A session beside a frozen daemon](a-session-beside-a-frozen-daemon.md)
- [A session that was logged twice](session-taken-twice.md)
- [A short cut under a short hold time](a-short-cut-under-a-short-hold-time.md)
- [A shortened row left no gap](shortened-row-left-no-gap.md)
- [A slow link called a loss](slow-link-called-a-loss.md)
- [A slow link hid an admitted loss](slow-notaries-hid-a-loss.md)
- [A slow table was taken for empty](a-slow-table-was-taken-for-empty.md)
- [A slow watcher could never finish a large state](slow-watchers-never-finished.md)
- [A small committee never saw congestion](a-small-committee-never-saw-congestion.md)
- [A sound disk that waited for an operator](sound-disk-waited.md)
- [A spare came late after a break in sealing](a-spare-came-late-after-a-break.md)
- [A spare that was never told got its abandoned branch sealed](spare-was-never-told.md)
- [A spare waited for a witness that was running](spare-waited-for-a-running-witness.md)
- [A spare's abandoned branch took a gone node's row](disowned-branch-was-sealed.md)
- [A spare's snapshot was passed over](a-spares-snapshot-was-passed-over.md)
- [A starved fleet adopted every log](a-starved-fleet-adopted-every-log.md)
- [A step cited a condition that had gone and come back](old-conditions.md)
- [A suggestion for a huge name took minutes](suggestions-for-huge-names.md)
- [A task "running" on a worker that had fallen silent](running-on-a-silent-worker.md)
- [A task on a paused worker looked as if it was running, if no peer had logged a reset](pause-without-a-reset.md)
- [A task was called running although its parent's worker was silent](task-behind-a-silent-parent.md)
- [A test's node found its port taken](a-port-held-by-another-test.md)
- [A thief of a witness's old key kept its heads out](thief-filled-a-witness-places.md)
- [A third node's note excused a gap](a-noted-reset-excused-a-gap.md)
- [A trace that ran past the horizon](a-trace-past-the-horizon.md)
- [A value of the wrong type stopped a feed](a-value-of-the-wrong-type-in-a-feed.md)
- [A waiting survivor showed no rollback](a-waiting-survivor-showed-no-rollback.md)
- [A watch that names a table many times](watch-repeats-a-table.md)
- [A why that skipped passing offers did not say so](searches-that-stop-early.md)
- [A why-not about a route that had rested on a lie](old-route-rested-on-a-lie.md)
- [A why-not did not name a liar on its path](a-false-belief-on-a-path-had-gone.md)
- [A why-not missed the only change, or led with a cause that cured nothing](why-not-missed-a-better-rival.md)
- [A why-not named what once ended a tuple](why-not-cures.md)
- [A why-not stopped searching, and did not say so](why-not-stops-in-silence.md)
- [A window left out its first millisecond](first-millisecond.md)
- [A window within flapping named a change that had been undone](flapping-kept-an-undone-cause.md)
- [A wiped quorum voted again](quorum-votes-again.md)
- [A withdrawal that was sealed late](late-withdrawals.md)
- [A worker denied a whole link](a-denied-link.md)
- [A worker's tuple with no node was answered about the coordinator](worker-asked-of-the-coordinator.md)
- [`accept-loss` for one damaged block gave up all before it](one-bad-block-accepted-all-history.md)
- [`accept-loss` gave up a whole past for one block](a-hole-cost-the-whole-past.md)
- [`accept-loss` left a node waiting for its silent witnesses](accept-loss-beside-silent-witnesses.md)
- [Accepting the loss of a log's end gave up its whole past](a-lost-end-cost-the-whole-past.md)
- [ADD-PATH beside EVPN gave invented prefixes](add-path-beside-evpn.md)
- [After a quarantine, `why` stayed partial for good](quarantine-left-a-gap.md)
- [After a readmission a gateway stopped naming liars](gateway-forgot-liars-after-readmission.md)
- [After fast clocks, an answer's own dates were read as typed times](dates-read-twice.md)
- [After retention is raised](retention-raised.md)
- [An abandoned branch won because it was longer](longer-branch-won.md)
- [An absence was verified at a time whose writes were lost](absence-verified-in-a-lost-span.md)
- [An absence was verified for a window, and checked only at its end](absent-for-only-a-part-of-the-window.md)
- [An absent node had a gap at its excluded peer](an-absent-node-had-a-gap-at-its-excluded-peer.md)
- [An accepted loss hid a restore](an-accepted-loss-hid-a-restore.md)
- [An accepted loss said `retry`](an-accepted-loss-said-retry.md)
- [An accepted loss was only in the log](an-accepted-loss-was-only-in-the-log.md)
- [An address in a value column, or a second address, meant a host route](address-in-a-value.md)
- [An address was verified as never gone, on a liar's stale prefix](an-address-was-covered-by-a-lie.md)
- [An allowance of nothing stopped a correct source](allowance-of-nothing.md)
- [An answer rested on a prefetch, and its own proof rejected it](an-answer-rested-on-a-prefetch.md)
- [An attestation passed what signatures convict](attestations-passed-lies.md)
- [An edited answer passed under an older label](an-edited-older-answer-passed.md)
- [An exclusion was a cause by rules that no longer held](exclusion-before-a-rule-change.md)
- [An idle tick as a cause](an-idle-tick-as-a-cause.md)
- [An index had one state for a lookup, and another for a replay](two-states-in-one-index.md)
- [An input that later directories hid](an-input-that-directories-hid.md)
- [An interrupted `recover` stopped the sealing later](an-interrupted-recover-stopped-sealing.md)
- [An old seal made a partial copy count as whole](ready-by-an-old-seal.md)
- [An old socket ended a new session](an-old-socket-ended-a-new-session.md)
- [An older roster file let a revoked operator back in](older-roster-file.md)
- [An origin beside a blind configuration](an-origin-beside-a-blind-configuration.md)
- [An outage made a partial copy count as whole](ready-after-an-outage.md)
- [An unreadable block at an old rollback made every answer partial](old-rollback-made-later-gaps.md)
- [An upgrade doubted a node's whole past](an-upgrade-doubted-a-whole-past.md)
- [Answers that depended on their cells](answers-that-depended-on-cells.md)
- [Any change of rules stopped the rerun](any-upgrade-stopped-the-rerun.md)
- [Applications that had left kept their places](places-on-the-socket.md)
- [Askers did not find an adopted log](adopted-copies-out-of-reach.md)
- [Askers gave up after a sample](askers-gave-up-after-a-sample.md)
- [`audit` was clean over the time that a rollback lost](audit-missed-a-skipped-span.md)
- [`audit`, `changes` and `check` never gave up on busy cores](starved-check-never-ended.md)
- [Batches without a lease were logged twice](batches-without-a-lease.md)
- [Best paths that the daemon keeps from the tap](best-paths-kept-from-the-tap.md)
- [BIRD's configuration was missed or misdated](birds-configuration-was-misdated.md)
- [Both branches of a log stay readable](two-branches-stay-readable.md)
- [Bounds that were stated and not kept](bounds-that-were-not-kept.md)
- [Busy holders were said not to serve a log](busy-holders-given-up.md)
- [Bystanders under an `every` that waits for a choice](trials-make-awaited-choices.md)
- [Calls that outlived their caller](calls-outlive-their-caller.md)
- [Caps that say so](caps-that-say-so.md)
- [Causes inside a burst](causes-inside-a-burst.md)
- [`changes` about an instant said that a node miscounted](changes-doubted-an-instant.md)
- [`changes` had a gap once a log's witnesses had all retired](changes-without-witnesses.md)
- [`changes` left out a retired node in a young cluster](window-older-than-the-cluster.md)
- [`changes` missed a new table](changes-of-a-new-table.md)
- [`changes` missed the busiest prefix](changes-missed-the-busiest.md)
- [`changes` offered to retry a log that was lost for good](changes-retried-a-lost-log.md)
- [`changes` ranked keys below one that it had missed](changes-ranked-past-a-missing-key.md)
- [`changes` read each page many times](changes-read-each-page-many-times.md)
- [`changes` was complete over a lost span](changes-hid-a-loss.md)
- [`check` exited 0 for false files](check-passed-false-files.md)
- [Choices dropped by an accepted loss](choices-after-a-loss.md)
- [Choices given up on a timer](choices-given-up-on-a-timer.md)
- [Clocks that a liar kept apart stalled the seals for a minute](clocks-apart-stalled-the-seals.md)
- [Clocks that were behind hid a rollback](clocks-behind-hid-a-rollback.md)
- [Corrected clocks](corrected-clocks.md)
- [Damaged parity was never made again](damaged-parity-stayed.md)
- [Dask's data moved unseen](dask-data-moved-unseen.md)
- [Data folders that everyone could read](readable-data-folders.md)
- [Deleted files counted as copies](deleted-files-counted-as-copies.md)
- [Discarded attributes were believed](discarded-attributes-were-believed.md)
- [Doubt is the default](doubt-is-the-default.md)
- [Dropped packets left no gap](dropped-packets-left-no-gap.md)
- [Each restart of the notaries made an old rollback new](restarts-renewed-a-rollback.md)
- [`effects` and `why-late` of an old change found nothing, and did not say why](nothing-before-the-lookback.md)
- [`effects` dropped a renewal in the middle of a chain](effects-dropped-a-renewal.md)
- [`effects` left out the choice that a change had unblocked](effects-left-out-an-unblocked-choice.md)
- [`effects` of one origination ran out of time in its trials](effects-ran-out-in-its-trials.md)
- [`effects` passed a liar](effects-passed-a-liar.md)
- [Effects under later rules](effects-under-later-rules.md)
- [Every verb traces what it rests on](every-verb-traces-what-it-rests-on.md)
- [Expired blocks of a stopped node counted as a hole](expired-blocks-counted-as-a-hole.md)
- [Exports left out an answer's limits](exports-left-out-limits.md)
- [False dates showed an arrived message as in flight](false-dates-hid-an-arrival.md)
- [False notes behind a link](false-notes-behind-a-link.md)
- [False notes hid a cut from why-not](false-notes-behind-a-cut-in-why-not.md)
- [Fast clocks dated the era](fast-clocks-dated-the-era.md)
- [Fast clocks deleted history](clocks-expire-nothing.md)
- [Fast notaries in a fleet that knows better](fast-notaries.md)
- [Former notaries](former-notaries.md)
- [Founders that sealed a second history](founding-twice.md)
- [Four faults in the trials of a lost selection](lost-selection-beside-a-liar.md)
- [FRR gave its own address as the next hop](ipv6-next-hops-under-frr.md)
- [Full spares kept an owner from one with room](full-spares-took-turns.md)
- [Further kinds of wrong effects and causes](kinds-of-wrong-effects-and-causes.md)
- [Gaps that were called permanent and then filled](false-permanent-gaps.md)
- [`get` listed an invalid input, and named nobody](invalid-input-was-listed.md)
- [Heartbeats under a key that had just been replaced](heartbeats-under-a-replaced-key.md)
- [`history` of a retired node listed nothing](history-past-a-logs-end.md)
- [Holds in observed tables](holds-in-observed-tables.md)
- [Incidents were planted one seal at a time](incidents-planted-one-seal-at-a-time.md)
- [IPv6 best paths were denied](a-family-that-the-tap-was-not-offered.md)
- [IPv6 next hops of IPv4 routes were misread](ipv6-next-hops-were-misread.md)
- [Junk displaced a long roster offer](junk-displaced-a-long-offer.md)
- [Junk kept a long roster offer out](junk-kept-a-long-offer-out.md)
- [Junk offers kept the roster from a founder](junk-kept-the-roster-out.md)
- [Junk pages from many liars added up](junk-pages-added-up.md)
- [Kept heads made gaps in a whole log](kept-heads-made-false-gaps.md)
- [`lab` and `demo` panicked on a closed pipe](lab-panicked-on-a-closed-pipe.md)
- [Large path identifiers were read as prefixes](large-path-identifiers-were-misread.md)
- [Last night's job "was not found"](cleared-job-was-not-found.md)
- [Later rosters changed past answers](later-rosters-changed-the-past.md)
- [Later rosters opened and closed gaps in the past](members-of-the-wrong-time.md)
- [Leaders kept failing over a retired node's head](disputed-heads.md)
- [Leads that went missing](leads-that-went-missing.md)
- [News that a liar hid between its false steps](news-that-a-liar-hid.md)
- [Liars that answers still miss](liars-that-answers-still-miss.md)
- [Lost spans could make `check` refuse a true proof](lost-spans-failed-a-true-proof.md)
- [Lowering the hold time reset healthy links](shorter-hold-reset-idle-links.md)
- [Many watchers stalled a node](watchers-stalled-a-node.md)
- [Messages that waited out a pause](messages-that-waited-out-a-pause.md)
- [Names, clocks and times that hid a gap](slips-that-hid-a-gap.md)
- [New keys erased the memory of a rollback](new-keys-erased-a-rollback.md)
- [New rules reworded old faults](faults-in-later-words.md)
- [New rules were no cause of a wait or a choice](new-rules-were-no-cause.md)
- [News that was kept back for over ten minutes hid its lead](old-news-hid-its-lead.md)
- [No LOST line for a retired node](retired-and-cut-short.md)
- [No metric counted the copies of a retired log](retired-logs-had-no-metric.md)
- [Nodes that stopped in turn proved no rollback](nodes-that-stopped-in-turn-proved-no-rollback.md)
- [Notaries disagreed on a last row](notaries-disagreed-on-a-last-row.md)
- [Notaries on empty disks could not learn of a rollback](empty-disks-forgot-a-rollback.md)
- [Notaries on old or empty disks](notaries-on-old-disks.md)
- [Notaries restored from a backup older than retention](backup-older-than-retention.md)
- [Notaries that were rebuilt with new keys dropped confirmed writes](rebuilt-notaries-dropped-writes.md)
- [Observed tables gave false outcomes, and no cause under a `not`](not-and-comparisons-in-observed-tables.md)
- [Of two peers with one address, one vanished](two-peers-with-one-address.md)
- [Old blocks were given up in silence](old-blocks-were-given-up-in-silence.md)
- [Old gaps starved while messages were lost](old-gaps-starved.md)
- [One damaged block took the rest of its compacted span](a-cold-block-took-its-span.md)
- [One input took 5 GiB, and one write minutes](budget-for-each-write.md)
- [One liar, reset or late message stopped the whole rerun](reruns-past-a-liar.md)
- [One meaning of "whole"](one-meaning-of-whole.md)
- [One notary's empty list hid an admitted loss](one-list-hid-a-loss.md)
- [One page that nobody served ended all fetching from its log](one-page-ended-a-log.md)
- [One receive read in two ways](one-receive-two-readings.md)
- [One slow disk beside dead notaries put the horizon behind](a-slow-disk-beside-a-dead-notary.md)
- [Only a lost route linked a lead to a job](lead-through-a-lost-route.md)
- [Only the node itself admits what a rollback lost](only-the-node-admitted-a-rollback.md)
- [Open bugs, leads and untraced failures](open-bugs.md)
- [Open: a false loss after a restore from a backup of the last seconds](open-false-loss-after-a-fresh-backup.md)
- [Open: a halted node's drops bear the time of the halt](open-a-halted-nodes-dates.md)
- [Open: a node that is cut off serves a revoked key](open-a-missed-revocation.md)
- [Open: a node with an empty disk and a new key waits for a silent witness](open-a-rebuilt-node-waits-for-a-witness.md)
- [Open: a silent spare slows every start](open-a-silent-spare-slows-a-start.md)
- [Open: a true saved answer is not confirmed once its notaries are replaced](open-former-notaries.md)
- [Open: blocks under a former key, with no proof that they were sealed](open-blocks-under-a-former-key.md)
- [Other prefixes were verified beside a liar](other-prefixes-beside-a-liar.md)
- [Overlapping restarts reset a link](overlapping-restarts.md)
- [Overwritten versions were causes](overwritten-versions-were-causes.md)
- [Owed sends, late acknowledgements, and doubts after an upgrade](owed-sends-and-late-acknowledgements.md)
- [Panics on a closed pipe, and in a task](panics.md)
- [Partial copies counted as copies](partial-copies-counted.md)
- [Parts of a lost log, and copies with retired witnesses](parts-of-a-lost-log.md)
- [Parts under a replaced key were dropped at the first gap](parts-under-a-replaced-key.md)
- [Prevotes that are shown late](late-prevotes.md)
- [`push` sent a version that could be taken for another](push-sent-a-confusable-version.md)
- [`put` said more than it knew](what-put-says.md)
- [Real times after fast clocks](real-times-after-fast-clocks.md)
- [Renewals hid the change](renewals-hid-the-change.md)
- [`replace` dropped its own rows](replace-dropped-its-own-rows.md)
- [`replace` invented changes](replace-and-spelling.md)
- [Resets in a circle](resets-in-a-circle.md)
- [Restored notaries voted at old heights although a node had shown a later seal](a-seat-on-the-way.md)
- [Restores that look alike](restores-that-look-alike.md)
- [`retire` did not name a log that had moved](retire-missed-a-moved-log.md)
- [`roster add` warned of a quarantine](add-warned-of-a-quarantine.md)
- [`roster apply` could not retire neighbours](apply-could-not-retire-neighbours.md)
- [Roster changes that stopped the sealing](roster-changes-stop-sealing.md)
- [Rules that give too much](runaway-rules.md)
- [Saved renewals kept a withdrawn last route](renewals-kept-a-withdrawn-route.md)
- [Saving a proof unpacked every part](saving-unpacked-every-part.md)
- [Sealing on slow disks](slow-disks.md)
- [Sealing stopped once every notary was rebuilt with a new key](rebuilt-notaries-stopped-sealing.md)
- [Searches went through a lost span as if it were quiet](searches-passed-a-lost-span.md)
- [Seeds that the simulator's judge got wrong](two-seeds-that-the-judge-got-wrong.md)
- [Sequences of steps](sequences-of-steps.md)
- [Seventh copies that nothing needed](needless-seventh-copies.md)
- [Six of seven notaries sealed nothing](two-histories-stopped-sealing.md)
- [Slewing through a pause](slewing-through-a-pause.md)
- [Slow askers, and times in suggested commands](slow-askers-and-suggested-times.md)
- [Slow clients hung a gateway](slow-clients.md)
- [Slow transfers got small questions refused](slow-transfers-refused-small-questions.md)
- [`status` had nothing to say of empty notaries](status-had-nothing-to-say-of-empty-notaries.md)
- [`status` showed a roster that no node had](status-showed-an-unsent-roster.md)
- [`status` showed an earlier horizon after a restore](status-went-back.md)
- [Taking back a choice that was never made counted as a change](a-choice-that-was-never-made-went.md)
- [Taking out the last 0.2.0 node could stop the sealing](last-old-node-stopped-the-sealing.md)
- [Tests that failed by chance, or could not fail](tests-that-raced.md)
- [The access log missed requests](the-access-log-missed-requests.md)
- [The API ignored parameters, and unwritten output exited 0](ignored-parameters-and-lost-output.md)
- [The backup's seal was replaced before `recover` saw it](the-backups-seal-was-replaced.md)
- [The case `code_gone_misses_late_task` failed on saturated cores](gone-case-raced-the-hold-time.md)
- [The check of a made-up proof had no bound](check-without-a-bound.md)
- [The demo's flip was printed as an appearance](demo-showed-no-flip.md)
- [The exclusion of the last origin, behind an older withdrawal](exclusion-behind-an-older-withdrawal.md)
- [The history checker could fail by chance](history-checker-races.md)
- [The longest messages blinded the tap](the-longest-messages-blinded-the-tap.md)
- [The lost log of a retired node said `retry` for good](a-retired-log-said-retry-for-good.md)
- [The new command got no complete answer from nodes of 0.2.0](new-command-distrusted-old-nodes.md)
- [The page called a fleet healthy that lacked copies](page-hid-missing-copies.md)
- [The page cut an event's effects short](effects-of-an-event-on-the-page.md)
- [The page left out what the command showed](the-page-shows-the-commands-lines.md)
- [The page said something else than the command](page-agrees-with-command.md)
- [The past was judged by the latest rules](the-past-by-its-own-rules.md)
- [The Python client dropped the batch after an interrupted one](batch-after-an-interrupted-send.md)
- [The roster outgrew a message](roster-outgrows-a-message.md)
- [The row of a node that was rotated while it was down did not return](rotated-row-did-not-return.md)
- [The screen of `why` left out a send that was not taken](screen-left-out-an-untaken-send.md)
- [The search for a paused worker spoiled two kinds of answer](standstill-of-an-idle-node.md)
- [The second history vouched for the first](the-second-history-vouched-for-the-first.md)
- [The signature equation against published vectors](signatures-against-published-vectors.md)
- [The silent caps of `why-not`, and its last wrong seeds](why-not-caps-and-seeds.md)
- [The tainted list left out what a lie removed](tainted-left-out-removals.md)
- [The trials of a lost selection ran out before they came to the filter](trials-ran-out-before-the-filter.md)
- [Three full witnesses stopped a healthy owner](full-witnesses.md)
- [Three holes in asking the fleet for the time](fast-notaries-broken.md)
- [Three lists did not rule out a loss](too-few-lists-of-losses.md)
- [Three witnesses on one host](witnesses-on-one-host.md)
- [Time and blame at the wrong node](time-at-the-wrong-node.md)
- [Too long a line blocked its sender](long-line-blocked-its-sender.md)
- [Tracing the last seeds of 0.4.0](tracing-the-last-seeds.md)
- [True answers that 0.4.0 saved were `REVISED`](true-saved-answers-were-revised.md)
- [Two changes in one tick](changes-in-one-tick.md)
- [Two clusters with one identity](one-identity-twice.md)
- [Two commands could fork the roster during an upgrade](forks-during-an-upgrade.md)
- [Two Dask keys shared a name](two-dask-keys-shared-a-name.md)
- [Two kinds of `why-not` took time in the square of their size](two-quadratic-why-nots.md)
- [Two lines on the socket got no reply](lines-without-a-reply.md)
- [Two made-up receives in a row named nobody](made-up-receives-named-nobody.md)
- [Two processes with one key](two-processes-one-key.md)
- [Two roster versions with one number](two-versions-one-number.md)
- [Two versions with one number, in the first roster format](forks-in-the-first-format.md)
- [Unconfirmed writes that came back](unconfirmed-writes-came-back.md)
- [Watchers that read nothing filled a node's memory](watchers-held-their-own-copies.md)
- [What a retired node withdrew was "never originated"](retired-origin-never-originated.md)
- [What a step cites is not thereby needed](cited-is-not-needed.md)
- [What fresh simulator seeds found before 0.4.0](what-fresh-seeds-found.md)
- [What hundreds of short history runs found](history-runs-in-bulk.md)
- [When a hold begins](when-a-hold-begins.md)
- [Who is charged for a late signature](late-signatures.md)
- [`why --event` ignores a window](event-ignored-its-window.md)
- [`why` about an expired record had a gap at a correct node](leads-behind-an-expired-record.md)
- [`why` about an observed key skipped the middle, and did not mark its guesses](observed-windows-and-guesses.md)
- [`why` missed a longer prefix that took an address from its next hop](address-taken-from-a-hop.md)
- [`why-late` gave the total of the listed waits](total-of-the-listed-waits.md)
- [`why-late` guessed behind a gap](why-late-guessed-behind-a-gap.md)
- [`why-not --gone` ignored values, the window and `not`, and stopped at 64 causes](gone-by-key-alone.md)
- [`why-not --gone` said that a prefix never went, although it did](gone-named-a-prefix-that-went.md)
- [`why-not` gave a gap where a rule would cite too many causes](too-wide-rule-unexplained.md)
- [`why-not` left out the exclusion of a node that only passed a route on](exclusion-on-the-way.md)
- [`why-not` never named a change of rules](why-not-omitted-a-change-of-rules.md)
- [`why-not` omitted what kept a choice at its old value](a-block-on-a-stale-choice.md)
- [`why-not` skipped trials in a fleet of over 16](the-same-trials-in-any-fleet.md)
- [`why-not` stopped guessing in silence](why-not-stopped-guessing-in-silence.md)
- [Witnesses under overload](witnesses-under-overload.md)
- [Writes below many holes did not come back](writes-below-many-holes.md)
- [Writes came back up to 16 s after `recover`](late-writes-waited-for-a-pause.md)
- [Writes dated ten seconds early](writes-dated-early.md)
- [Writes from before a rotation were not restored](restored-across-a-rotation.md)
- [Writes were confirmed with every copy in one rack](all-copies-in-one-rack.md)
- [`effects` of a counting chain took quadratic work](a-counting-chain.md)
- [A false cursor inside a cell](a-cursor-inside-a-cell.md)
- [`get` showed a cut AS path with no mark](a-cut-path-in-get.md)
- [A false date ran `effects` past the seal](a-false-date-ran-effects-past-the-seal.md)
- [A gateway remembered a lost log](a-gateway-remembered-a-lost-log.md)
- [A judge for observed tables, and what it found](a-judge-for-observed-tables.md)
- [No lead to a withdrawal in a log that nobody serves](a-lead-from-the-notes.md)
- [A left branch hid the sealed log's past](a-left-branch-hid-the-sealed-past.md)
- [A left branch without its last block said `retry` for good](a-left-branch-without-its-last-block.md)
- [A lost seal dates the restore](a-lost-seal-dates-the-restore.md)
- [A noted cost hid a cut](a-noted-cost-hid-a-cut.md)
- [A record that merged runs and snapshots leave out](a-record-left-out-of-a-merged-run.md)
- [A refused batch left no gap if its table was written in another case](a-refusal-in-another-case-left-no-gap.md)
- [A replaced witness had no proof of its last blocks](a-replaced-witness-had-no-proof.md)
- [An owner's returned disk made its whole past a gap](a-returned-disk-took-the-whole-past.md)
- [A seal spoke for the time of a later era](a-seal-spoke-for-a-later-era.md)
- [A silent spare slowed a start by a second](a-silent-spare-slowed-a-start.md)
- [A table that came before its rules was vouched for](a-table-before-its-rules.md)
- [A tap that fell behind left a needless gap](a-tap-that-fell-behind.md)
- [A withdrawal after a reset counted as a second loss](a-withdrawal-after-a-reset-counted-twice.md)
- [A wrong answer that 0.4.0 saved exited 0](a-wrong-older-answer-exited-0.md)
- [`why` named only the last change that allowed a choice](all-that-allowed-a-choice.md)
- [The time of an earlier stop hid the restore](an-earlier-stop-hid-the-restore.md)
- [A router's own route blinded its tap](an-echo-blinded-the-tap.md)
- [An unrelated edit was named as the cause of a route](an-edit-beside-a-routing-event.md)
- [Keepers missed a row that an era brought back](an-era-brought-back-a-row.md)
- [A new era dropped some doubts, and stretched others](an-era-changed-earlier-doubts.md)
- [An era's first seal moved the horizon back](an-era-moved-the-horizon-back.md)
- [Open: an input has `before` only where it is the root](an-inputs-old-value.md)
- [An offline rotation cleared a liar](an-offline-rotation-cleared-a-liar.md)
- [An optional table was vouched for as empty](an-optional-table-beside-an-older-node.md)
- [A correct owner was called a liar for a page of its other branch](an-owner-signed-for-another-branch.md)
- [Two complete answers differed beside a node that ran on unsealed](an-unsealed-node-ran-on.md)
- [An upgrade stalled beside a hole of several blocks](an-upgrade-stalled-beside-a-hole.md)
- [Sound blocks went with their disks, if only a missing block proved them](blocks-that-nothing-proves.md)
- [Two causes that set nothing off](causes-that-set-nothing-off.md)
- [Dask: a lost attempt was not counted, a move was, and a hanging input was not named](dask-waits-were-lost-or-made-up.md)
- [Doubts that fell short of a lost write](doubts-that-fell-short.md)
- [Four rare wrong answers under random rules](four-rare-finds-of-the-judge.md)
- [`why-late` lost a hold if the key had another value meanwhile](holds-behind-another-value.md)
- [Idle nodes write 40% more bytes than at 3682a922](idle-writes.md)
- [Proven liars upstream were not listed](liars-upstream-were-not-listed.md)
- [Needless permanent gaps in `effects`](needless-gaps-in-effects.md)
- [BIRD added NO_ADVERTISE through a constant](no-advertise-by-another-name.md)
- [A held removal, or a hold by a plain atom, was not seen in observed tables](observed-removals-and-switches-hid-holds.md)
- [`why-not` blamed an overwritten write, and not the pause that kept the new one away](observed-why-not-blamed-a-stale-copy.md)
- [A refresh of one family ended a session's blindness](one-family-ended-all-blindness.md)
- [Naming only a node that lacked its log hid a restore](one-name-hid-a-restore.md)
- [What a feed cannot tell apart](open-what-a-feed-cannot-see.md)
- [Sealed blocks beside a loss, which no answer showed](sealed-blocks-beside-a-loss.md)
- [The tap missed two settings that keep best paths from it](settings-that-withhold-were-missed.md)
- [The Dask plugin had no lease on a node of 0.4.0](the-new-plugin-on-an-old-node.md)
- [Trials that lacked some notes decided what was verified](trials-without-all-notes.md)
- [A feed vouched for the rows of another](two-feeds-of-one-name.md)
- [After two restores, an older write won](two-restores-and-the-older-write.md)
- [A number in one of BIRD's constants was logged](unused-constants-were-logged.md)
- [What a retirement left unchecked](what-a-retirement-left-unchecked.md)
- [`why-late` gave a replaced route as the cause of a send](why-late-cited-a-replaced-route.md)
- [`why-not` blamed an override that nobody used](why-not-blamed-an-unused-override.md)
- [`why-not` omitted a choice that had only to catch up](why-not-omitted-a-choice-that-lags.md)
- [`why-not` named the clock, and not the expired certificate](why-not-omitted-an-expired-certificate.md)
- [`why-not` omitted half of a cure](why-not-omitted-half-of-a-cure.md)
- [`why-not` ran out of work in silence](why-not-ran-out-of-work-in-silence.md)
- [`recover` took back a write that was confirmed while it ran](writes-confirmed-during-recover.md)
