# Parts of a lost log, and copies with retired witnesses

**How it showed.** Every whole copy of a log was lost, and a retired witness had its start. `accept-loss` went on without those writes.
The same held for an active keeper's part, and for a whole copy with a retired witness while the owner was active.

**Cause.** `accept-loss` read only the node's own disk. Nobody dials a retired node, and the transport dropped what it had to say.

**Fix.** A retired keeper shows its tails unasked, and may send tails, strays, proofs of rollbacks and the heads of other nodes that are gone.
Notaries tell it of rollbacks when it asks for a seal. After a total loss the node collects the keepers' blocks, across gaps, back to the latest snapshot. Each run of blocks must end in the sealed head, or in a
head under the present key. A retired keeper is [given up](retired-keeper-drew-out-a-loss.md) in the end, since no operator could end that wait.

**Tests.** `crates/lab/src/sim/losses/remnants.rs`, `so_it_does_if_its_keeper_is_retired_for_being_late` in `mixes.rs` beside it, and
`crates/inquest/tests/deploy/remnants.rs`.

**Cost.** `accept-loss` waits for the parts. A running retired node sends one head a second for each copy.

**Later.** A retired node may offer its own head only [with a certificate](retired-node-kept-its-own-row.md).
For a spare's abandoned branch, see [its own entry](disowned-branch-was-sealed.md).
