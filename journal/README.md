# Journal

Each entry describes its own time, so a later one may replace it. [The manual](../docs) describes today's product. A patch beside an entry has the code of an option that it discusses.

| where | what |
|---|---|
| [decisions/](decisions) | A problem, the options that were tried with their numbers, and the choice |
| [bugs/](bugs) | How a bug was found, its cause, and the fix |
| [runs/](runs) | Measurements, sweeps and reviews |
| [open-bugs.md](open-bugs.md) | What is not fixed or not traced, with its seeds |

## Decisions that still hold

These are the main ones. The other entries in `decisions/` refine them, or were replaced.

**Logs**

- A log [stores derivations](decisions/stored-derivations.md) and not only inputs, so a question follows pointers and never replays history. To save disk, witnesses keep [only the inputs of old blocks](decisions/the-cold-form.md).
- Old history goes to [an archive of whole blocks](decisions/an-archive-of-whole-blocks.md). A node reads an upload back before it deletes its own copy.
- A log is a [tree of hashed pages](decisions/history-tree.md), so any part can be proven alone. Its records are [encoded by column](decisions/log-encoding.md) and [filed by key](decisions/filed-blocks.md).
  An [index](decisions/log-index.md) proves a key's value at any time, and [directories](decisions/directories.md) let a search skip blocks. [A lookup's cost](decisions/the-cost-of-a-lookup.md) is mostly the data that it unpacks.
- A node [signs one batch for each peer and tick](decisions/links.md), and not each message, after [one sync](decisions/one-sync-a-write.md).
- A link [outlasts a pause or a restart](decisions/links-through-absences.md), since resets bring more load. The log [says when its node was away](decisions/a-log-says-when-its-node-was-away.md).
- A writer that outruns its witnesses is [slowed, and never stopped](decisions/slowing-a-fast-writer.md).

**Copies and recovery**

- Three witnesses [pull copies, newest block first](decisions/copies-are-pulled-newest-first.md), and [replay each block](decisions/witness-replay.md). All three may lie, so [a node drawn at random](decisions/drawn-replays.md) replays too.
- Spare witnesses have [a budget](decisions/spare-budget.md), so that overload does not multiply the copies, and take one only [if they have room](decisions/room-for-copies.md).
- A write is [confirmed only at its seal](decisions/confirming-at-the-seal.md), and a node [never gives up data on a timer](decisions/never-give-up-on-a-timer.md).
- Nothing guesses what a restore has lost. [The operator marks a restored disk](decisions/marked-disks.md), [only an operator recovers](decisions/only-an-operator-recovers.md), and [no date decides between two writes](decisions/no-date-chooses-a-value.md).
- Late writes come back [in one pass](decisions/late-writes-in-one-pass.md), and a recovery gives up only [what the archive certainly lacks](decisions/what-the-archive-lacks.md).

**The seal**

- A committee [agrees by Tendermint](decisions/seal-votes.md) on [one table of all heads](decisions/seal-protocol.md), and on [the time](decisions/cluster-time.md).
- The notaries keep [one log of the fleet's notes](decisions/one-log-of-the-fleets-notes.md), so a question [reads only its own topics](decisions/reading-the-fleets-notes.md), and [decodes only its own filters](decisions/the-filters-of-the-whole-fleet.md).
- When [every leader is slow](decisions/slow-leaders.md), timeouts grow and the traffic to the leader thins out. [After a stall](decisions/seals-after-a-stall.md), the first seal is small.
- The seal records [which nodes are cut off](decisions/cut-offs.md), so a dead node is a gap only where an answer needs it.
- Askers [read losses from the roster and the seal](decisions/askers-read-losses-from-the-seal.md), where nobody can leave one out.
- [A roster change moves few copies and seats](decisions/a-roster-change-moves-little.md).

**Proofs**

- There is one kind of proof: [the pages that a reader touched](decisions/proofs-are-pages.md). Evidence is [a claim with its pages](decisions/claims.md).
- A search only drafts an answer. [A kernel checks it](decisions/a-kernel-that-checks-drafts.md), in [a crate of its own](decisions/five-crates-for-the-checker.md). An earlier release's answer is such a draft, and [its causes are tested](decisions/testing-the-causes-of-older-answers.md).
- There is [one rule for "verified"](decisions/one-rule.md), with no shortcuts, and [no status without its check](decisions/no-status-without-its-check.md). What a node received is [compared with its senders' logs](decisions/confrontation.md).
- An answer's [gaps and faults only grow](decisions/gaps-and-faults-only-grow.md), and only the kernel calls it complete.

**Causes**

- `why` explains [a burst](decisions/bursts.md) or [a window](decisions/causes-of-a-window.md) of changes, since the last change says little. It [folds the dead paths](decisions/folding-the-hunt.md) that routers try after a withdrawal.
- [Each cause is tested](decisions/testing-each-cause.md) by running the rules without it, and a `why-not` [runs a cure](decisions/why-not-tests-its-causes.md). At a deadline, the cause is [what failed to happen](decisions/naming-what-failed-to-happen.md), and [a guess about clocks only adds causes](decisions/a-guess-about-clocks-only-adds-causes.md).
- Those [trials run on the whole fleet's inputs](decisions/trials-on-inputs.md), and [the logs overrule them](decisions/logs-overrule-the-notes.md). In a large fleet a `why-not` [reads one path](decisions/why-not-along-one-path.md).
- Other software is [observed and explained afterwards](decisions/observed-tables.md), routers by [a passive tap](decisions/a-passive-tap.md). An observation's trigger is [chosen by undoing it](decisions/observed-triggers-by-undoing.md), and an obstacle is [one that stood](decisions/what-stood-on-observed-tables.md).

**Speed**

- The asker [prefetches by key](decisions/depth.md) to save round trips, [asks witnesses early](decisions/hedging.md) when a node is slow, and [keeps large questions apart from small ones](decisions/large-beside-small.md). It runs [all questions on one pool of threads](decisions/asking-process.md), and [its CPU](decisions/the-askers-cpu.md) is spread thinly over the lookups.
- [A whole table is read in the order of its log](decisions/long-reads-and-long-tries.md), and a long try at the verdict waits for what it lacks.
- [A gateway needs no trust](decisions/gateway.md). A client near it runs the question itself, so [an answer is checked once](decisions/check-once.md).
- A search [bisects for an acknowledgement](decisions/an-acknowledgement-that-never-came.md), so a stuck link costs little. [All else that a question reads](decisions/what-a-typical-question-reads.md) serves a check.
- A trail is fetched in [few waves](decisions/fewer-waves.md), and [trials go on from earlier work](decisions/trials-beside-pins-that-flap.md). [Fewer lookups](decisions/fewer-lookups.md) and [compiler settings](decisions/compiler-settings.md) gain little.
- Large [`why-not`s](decisions/large-why-nots.md), [effects and tables](decisions/large-effects-and-tables.md) and [observed bursts](decisions/one-read-for-a-long-burst.md) mostly cost what their answers need.
- The checker [repeats little work](decisions/less-work-in-each-verdict.md), and [a trial applies only the changes near its path](decisions/trials-that-cost-what-they-touch.md).

**Testing**

- The [simulator](decisions/simulator.md) judges each answer by [what a node would have held had it obeyed the rules](decisions/lawful-run.md). Causes are judged [under random rules](decisions/judge-of-random-rules.md).
- The benchmark's incidents [spread through the whole fleet](decisions/incident-benchmark.md), liars included. Costs are [counted under a virtual clock](decisions/a-fleet-under-the-virtual-clock.md), so that they repeat.
