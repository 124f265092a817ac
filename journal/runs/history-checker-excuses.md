# The history checker excused too much

**How it showed.** Runs passed on a release with some 80 known bugs. The judge ignored every vertex outside the digest, and never compared exit codes between
askings. Any fault turned most checks off for 20 s at all nodes. A start with clocks ahead excused every date, and a disk that was hurt once excused gaps for good. No
client used a node's socket, and nobody read the nodes' logs. One machine made no partition, and rolled back no quorum.

**Cause.** Each excuse had been added to make a run pass, where the product or its manual gave way.

**Fix.** A fault excuses only the nodes that it struck, until `status` shows them sealed again. A lost tail excuses a gap only in an answer whose steps reach back to it.
Wrong clocks excuse nothing. [The checker's page](../../tools/history/README.md) lists the new checks and faults. The allowances for writes that a late witness gave back
are gone with that mechanism.

**Tests.** Each check fails on a record doctored against it, in `tools/history/tests/`.

**Tests replaced.** A write without a quorum need no longer be confirmed by its three witnesses, since writes are confirmed at the seal. It must be `logged`, and be read back. A
starting node may wait for any of its witnesses, and `check` may exit 3 for keys that have left the roster. The count of copies after `pause-all` is now made after every fault.

**Wrong guesses.** Each of these failed a product that was right.
- That a lost tail matters only at the time of the gap's vertex. `why` also checks that nothing changed from there to the window's end, and `find` checks steps that it does not show.
- That any reset between correct nodes needs a fault. Nodes that share only a job open their sessions anew, so only neighbours count.
- That every last `history` of a retired node lists its writes. One whose window goes past the end of the log lists nothing, and has a gap.
- That a node which has lost its whole log is still a neighbour. Its links went with its inputs, so its sessions run out with no route on them. A reset still counts in the other
  direction, and once a census shows the link again.
- That a liar which floods seals on time. Nothing promises that. Its gap must say where its log ends, and `status` must agree and later show more.

## Causes that only a rerun finds

An independent tester saw `verified_is_connected` fail on 59 of 914 answers. It took a cause that is no trigger only behind a step of the same node. Since routing is rerun,
such a change can be at any node upstream, behind the burst's last change. The check now takes that too, if it is an input, choice, reset or send, is about the same prefix or job or
about none, and is at most 5 s later. It cannot tell whether a far link mattered; the counterfactual tests in `crates/check/tests/lies/causes.rs` do.

A model reviewer found that this also took a far cause beside a trail with a false step, where the manual promises a lead. The trail must now be verified, as in the simulator's judge.
Five of the testers' records pass that too.

## One node left to tell of losses

`the_past_stays_answerable` failed in one of 27 runs with CI's settings. Seven of eight nodes were down, and the last was a witness. It served the log, and the answer had the gap `too few notaries and witnesses said whether it has lost writes`.
That is [the documented rule](../../docs/failures.md#who-knows-of-a-loss): a lone witness may be a liar that hides an admission, and a complete answer would then deny a confirmed write. The check was older than that rule.
It now excuses that one gap, only if its node is away and fewer than two correct notaries and witnesses of it are in reach. A log that is not served is caught as before.
An independent reader judged that the product follows its manual, and that the check is less strict than before: the rule gives up a complete answer from a lone witness, to keep a loss from being silent.
On its advice the excuse takes the exact reason, the witnesses of that time, and no fleet in which one notary is enough. It still goes by the first notaries.
