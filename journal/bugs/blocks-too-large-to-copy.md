# A block that no witness takes

**How it showed.** One accepted input, a run of small ones, or one liar well within its limit made a block of over 250 MiB. The node never confirmed again.

**Cause.** Admission counted memory, and the engine keeps a long text once however many tuples hold it. Nothing counted what a snapshot or a retraction takes in a log.

**Fix.** The engine keeps the size of its state, and meters each step's records together with the sends that it marks. A step is taken back unless it fits in the
open block and leaves a state whose snapshot and whole retraction would fit too. A block with large steps is closed at once. The packer puts off a snapshot that
does not fit, so a state that 0.2.0 let grow still gets blocks sealed and takes drops. A refused step leaves no record, and replays accept a snapshot or a merged run in
any block, so no replay of any release is affected.

| measure | why not |
|---|---|
| The uncompressed size of every row | A node with a million prefixes and four peers would be refused, though a whole log of such a node with three peers took 39 MB. |
| The last snapshot's packed size | It does not bound a retraction: a snapshot shares a key between neighbouring tables, and a reset repeats it for each. |
| **Twice each key, and values past 16 bytes; scaled up if a snapshot turns out larger** | |

**Tests.** `proto/src/recorder/tests/capacity.rs`, with blocks of 1 MiB.

**Cost.** A state is limited to about 11 million routing tuples. 0.2.0 could log more while they compressed well.

**Nodes that 0.2.0 left stuck.** One with an oversize block goes back to before it, and gives its logged writes again, even if they overfill the state. If a peer has left
more than one block can retract, no lawful log has that reset and no drop helps. The node halts, and `accept-loss` starts it again from its inputs.
