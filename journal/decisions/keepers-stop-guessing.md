# Owners and witnesses stop guessing what a restore lost

## The problem

In 0.3.0, every owner and witness worked out for itself what a rollback of the notaries had lost. Owners compared the times of a lost seal with the
restarts in their logs. Witnesses offered the heads of dead owners, waited for one another, tracked which branches were disowned, and published old heads.
A rotated node took blocks under its old key once it believed a proof. Each rule had been added for one failing schedule, and six tests in
`sim::losses` still showed lost writes, hidden gaps or a false loss.

## What changed

An operator now runs `inquest recover`, and the roster says what is in doubt. Nodes keep these duties:

| duty | where |
|---|---|
| Say what is on the disk, and prove which heads are on one branch | `survey.rs` |
| Save the certified row with which a key ends | `witness/last_row.rs` |
| Go on recording while the seals stand still or go back | `node/owner.rs` |
| Take no tail under a former key, and wait if the roster notes a head that the log lacks | `recovery/former_keys.rs` |
| Take writes back from a time in doubt, under the present key or a noted head | `salvage/` |
| Put each loss into the row before the next head | `node/losses.rs` |

## Options

**Restart at every era, or when the row goes back.** 0.3.0 restarted on a rollback. A starting node needs a seal, and halted notaries make none, so it
would stop routing until the operator came. Only votes need a new incarnation. An owner now restarts only if the era's row is not a head that its
witnesses hold from it; otherwise it would confirm writes that lack copies.

**Keep `OnceSealed`,** by which a keeper proved a quarantined branch to its owner. The plan has to judge the same proofs anyway. So it notes the ends
that it trusts in the roster, and salvage has one rule: the present key, or a noted head. `--trust-tail` needs no more code at the node.

**Delete `abandoned.rs`.** It stays. When a longer branch displaces a node's sealed head, the two seals show no conflict, and only that node can tell.

**Seal an "expired" span before deleting blocks.** Not built. Keepers must expire the logs of dead and lying owners, which sign nothing, so the verifier
needs a rule without it anyway. The roster's earlier retention gives one.

**Admit a salvaged span once the writes are saved,** as before. A crash between the two hid the span, since the next incarnation restored nothing.
It is now saved with the first restored write. Rows merge spans, so the growing pauses of `salvage/admissions.rs` went too.

**Salvage across an accepted loss.** The block of a loss logs all inputs again, which looked like later writes, so salvage gave up. It now skips that
block. It still gives up after the loss of a whole log, where nothing tells whether the lost blocks wrote those keys again.

## Wrong guesses

- I removed lapsing from a node's start altogether. With a backup older than retention and a late witness, the owner then passed over that witness after
  three refusals and went on from the old row. Salvage reads only the blocks that are left, so it would miss inputs that stand only in a snapshot. The node
  now waits there for a second `recover`.
- I expected the ported tests to pass once their helpers ran `recover`. 50 of 82 did, and most of the rest showed that a late disk was not noticed: restored
  notaries seal for a few seconds before the operator comes, so the era's horizon is later than the late disk's seal.
- Of 238 further runs of the mixes, 9 failed. In five, a second recovery sealed a shorter branch of a dead owner, and its keepers would not displace the longer one;
  only an owner's next block had ever done that. In four, a restarted keeper did not know that its first file had expired, and the plan passed the copy over.

The tests' operator looks at the status every 6 s. In some trials it declares each restore, as the manual says, and in others only obeys the status.
It fails the test if it is asked for a third recovery in a row.
