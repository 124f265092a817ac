# An accepted loss costs only what no question could read

## The problem

`accept-loss` read whole blocks, and `get` reads pages. So one flipped bit in every copy cost all writes of a block, although `get` had just shown them. It also brought back a key whose drop a later index still showed.
And it read only once: a keeper that came back later, with blocks below the accepted hole, gave nothing back (sequences 700226 and 704467).

## Options

| option | verdict |
|---|---|
| Run `get` for each input table, fetching pages on demand | One reader in the strictest sense. But `get` gives up a whole table for one missing leaf of its index, and cannot read blocks that only a signature vouches for. Both would lose writes that return today. |
| **Whole blocks as before, and then the sound pages of the holes** | Taken. The page search is the one that repairs use. A put is left out if the lookup of `get` shows its key as gone. |
| Read a late keeper's copy across its holes | A liar could skip the block with a drop, and so bring the key back. |
| **Read the node's own store again whenever it has gained something** | Taken. Repairs already bring every block and page of a hole there, from any keeper, and check them. It waits until the store lacks only accepted blocks. |

A lost *end* is accepted by an era that goes back to the last whole block. That dropped readable writes too, if the last block was only damaged. The command now asks whether the sealed head still leads to the past, and then signs no era.

## What stays

If nothing is left that links the log to its past, no record says which blocks the node had when it went on. A late keeper's put may then be of a key that those dropped, so only a copy that reaches the last sealed head gives writes back.

`/ready` gives 200 beside a block that is damaged in every copy. That is meant: it says that replacing this disk loses nothing more, and a 503 would stop every rolling restart until the loss is accepted. `COPIES` and its alert report the hole.
We first left it at that. But beside a *compacted* block the 200 was false: the rest of its span cannot be rebuilt, and still counted as held. On real processes, replacing the four disks in turn lost a write that only the owner had whole.
Such blocks now count as missing before a hole is given up, so witnesses fetch them whole.

## Tests

`sim/losses/pages.rs` damages pages of a large block in turn, and compares what the index shows before and after. `sim/losses/holes.rs` has the late keepers.
