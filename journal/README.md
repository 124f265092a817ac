# Journal

Each entry describes its own time, so a later one may replace it. [The manual](../docs) describes today's product. A patch beside an entry has the code of an option that it discusses.

| where | what |
|---|---|
| [decisions/](decisions) | A problem, the options that were tried with their numbers, and the choice |
| [bugs/](bugs) | How a bug was found, its cause, and the fix |
| [runs/](runs) | Measurements, sweeps and reviews |
| [open-bugs.md](open-bugs.md) | What is not fixed or not traced, with its seeds |

## Decisions that still hold

**Logs**

- [Derivations are stored](decisions/stored-derivations.md), so a question follows pointers and never replays history. Witnesses keep [old blocks as inputs alone](decisions/the-cold-form.md).
- Old history goes to [an archive of whole blocks](decisions/an-archive-of-whole-blocks.md), which each keeper reads back before it deletes its own.
- A log is a [tree of hashed pages](decisions/history-tree.md), [encoded by column](decisions/log-encoding.md), with an [index that proves a key's version](decisions/log-index.md) and [directories that let a search skip blocks](decisions/directories.md).
- A block's [records are filed by key](decisions/filed-blocks.md). [The cost of a lookup](decisions/the-cost-of-a-lookup.md) is mostly the bundles that it opens.
- Nodes [sign one batch for each peer and tick](decisions/links.md), after [one sync](decisions/one-sync-a-write.md). A link [outlasts a pause or a restart](decisions/links-through-absences.md), and the log [says when its node was away](decisions/a-log-says-when-its-node-was-away.md).
- A writer that outruns its witnesses is [slowed, and never stopped](decisions/slowing-a-fast-writer.md).

**Copies and recovery**

- Three witnesses [pull copies](decisions/copies-are-pulled-newest-first.md) and [replay each block](decisions/witness-replay.md). [A drawn node](decisions/drawn-replays.md) replays too. Spares have [a budget](decisions/spare-budget.md).
- A write is [confirmed at its seal](decisions/confirming-at-the-seal.md). A node [never gives up data on a timer](decisions/never-give-up-on-a-timer.md).
- [A disk says that it was restored](decisions/marked-disks.md), [only an operator recovers](decisions/only-an-operator-recovers.md), and [no date chooses a value](decisions/no-date-chooses-a-value.md).

**The seal**

- A committee [agrees by Tendermint](decisions/seal-votes.md) on [one table of all heads](decisions/seal-protocol.md), and on [the time](decisions/cluster-time.md).
- The notaries keep [one log of the fleet's notes](decisions/one-log-of-the-fleets-notes.md), which [questions read by topic](decisions/reading-the-fleets-notes.md). The seal records [which nodes are cut off](decisions/cut-offs.md).
- Askers [read losses from the roster and the seal](decisions/askers-read-losses-from-the-seal.md). [A roster change moves little](decisions/a-roster-change-moves-little.md).

**Proofs**

- [A proof is the pages that a reader touched](decisions/proofs-are-pages.md), and [evidence is a claim with its pages](decisions/claims.md).
- A search only drafts an answer, and [a kernel checks it](decisions/a-kernel-that-checks-drafts.md), in [a crate of its own](decisions/five-crates-for-the-checker.md). An older answer has [its causes tested](decisions/testing-the-causes-of-older-answers.md).
- There is [one rule for "verified"](decisions/one-rule.md), and [no status without its check](decisions/no-status-without-its-check.md). A receiver is [held against its senders](decisions/confrontation.md).

**Causes**

- `why` explains [a burst](decisions/bursts.md) or [a window](decisions/causes-of-a-window.md), and [folds the hunt](decisions/folding-the-hunt.md) after a withdrawal.
- [Each cause is tested](decisions/testing-each-cause.md), and a `why-not` [runs a cure](decisions/why-not-tests-its-causes.md). At a deadline, the cause is [what failed to happen](decisions/naming-what-failed-to-happen.md).
- [Trials run on the fleet's inputs](decisions/trials-on-inputs.md), and [the logs overrule them](decisions/logs-overrule-the-notes.md). In a large fleet a `why-not` [reads one path](decisions/why-not-along-one-path.md).
- Other software is [observed](decisions/observed-tables.md), routers by [a passive tap](decisions/a-passive-tap.md). A trigger is [chosen by undoing it](decisions/observed-triggers-by-undoing.md).

**Speed**

- The asker [prefetches by key](decisions/depth.md), [asks witnesses early](decisions/hedging.md), and [keeps large questions apart](decisions/large-beside-small.md). [A gateway needs no trust](decisions/gateway.md).
- [The asking process](decisions/asking-process.md) polls questions on a pool, hedges once, and keeps a settled window's seal.
- [An answer is checked once](decisions/check-once.md), and [each verdict does little twice](decisions/less-work-in-each-verdict.md). [A trial costs what it touches](decisions/trials-that-cost-what-they-touch.md).

**Testing**

- The [simulator](decisions/simulator.md) judges by [a lawful run](decisions/lawful-run.md), and causes are judged [under random rules](decisions/judge-of-random-rules.md).
- The benchmark [does not fence its incidents in](decisions/incident-benchmark.md), and costs are [counted on a fleet under the virtual clock](decisions/a-fleet-under-the-virtual-clock.md).
