# Copies and restarts, as built

The details behind [spare-budget.md](spare-budget.md) and [never-give-up-on-a-timer.md](never-give-up-on-a-timer.md), at release 0.2.0.

## When witnesses fall behind

A spare starts further behind than the witness that it replaces. So an owner asks its witnesses whether they are there, and
gives a copy to another node only on these terms:

| the witnesses in question | a spare is enlisted |
|---|---|
| any, while no seal comes | never |
| are silent or full | after 1.2 s, while fewer than five nodes that answer have a copy |
| lag, while another keeps up | after 2.4 s, while fewer than five have one; up to two minutes later if the whole fleet was late, and they still get on |
| all lag, or five copies exist | one at a time, 2 to 32 s apart, and only if a seal shows that this node is late and two thirds of the fleet are not |

An owner that runs late itself waits longer. So overload and full disks leave at most six copies of a log, its owner's among
them. There are seven for a minute or two if all three witnesses were cut off and come back.

## Spare copies

| step | what, or when |
|---|---|
| A spare fetches at once | the blocks since the last sealed snapshot, and 8 MB before them |
| It fetches the whole log | once the owner has been short of one whole copy for 5 minutes, or of two for 30 s, or is gone itself |
| It deletes its copy | a minute or more after its release, once three keepers earlier in the owner's line say that they hold all of it |

Old blocks come at a [limited rate](../../docs/limits.md#storage-and-witnesses). Any other copy left with a former witness is deleted when its last block expires.

## How a node comes back

A starting node cannot know that its disk is current, so every start goes the same way:

1. It learns its sealed head from the notaries, and asks its witnesses and the next in line for their tails.
2. It takes the longest log that extends the sealed head and can be had back to a sealed snapshot, checking each block
   against the one after it. A stale tail or a bad copy from a lying witness fails that check.
3. It *claims* that log at its witnesses, which store the claim and show how far their copies go without a gap. If one
   goes further, it goes back to step 2.
4. It waits until two of the three witnesses that the seal names have given a sound answer, or all have answered and one
   is sound. It also waits for a seal that is no older than its log, so that it has asked the right three.
5. It adds what its journal has after that, closes a block under a new random *incarnation*, and waits for the seal of that
   block. Only then does it sign anything for its peers.

| a witness whose copy | counts as |
|---|---|
| is no older than the sealed head, and goes no further than the claim | sound |
| is missing or older, or has lost a later block to damage | having answered |
| goes further, and cannot be fetched | silent |

A witness that has left the roster is not waited for.

Only a contradiction within one incarnation is `lied`. Something signed by an earlier incarnation that did not reach the
sealed log is `lost_data`.

## When a write is confirmed

A starting node looks for its log where the seal points, and its old self may still be running. So a write is confirmed in
one of two ways:

| way | when | wait |
|---|---|---|
| All three witnesses that the seal names hold it, and none has a claim that reaches the sealed head. | Normally. | One round trip and a sync. |
| It is sealed. | While a witness is being replaced and for a seal or two after, in a fleet of four with a node down, or while another process is starting with the node's key. | One or two seconds more. |

One correct witness that hears a claim is enough to stop the first way, and its answer has all that was confirmed before.
A witness counts only while it holds every block back to the last sealed snapshot, so the state can be rebuilt from its copy alone.

## Files of blocks

File `F` holds blocks `4096 × F` to `4096 × F + 4095`. It starts with 4,096 slots of 8 bytes, each the offset of that
block's frame or 0. Frames follow in the order in which they were written.

| bytes of a frame | content |
|---|---|
| 4 | CRC-32 of the rest of the frame |
| 4 | the number of parts, `n` |
| 4 × (`n` + 1) | where each part starts within the frame, and where the last one ends |
| part 0 | the label, in postcard: the owner's signed head that ends with this block, and the head before it; then the label's own CRC-32 |
| part `i` + 1 | the page or [bundle](../../docs/formats.md#bundles) with index `i`, packed as it is sent |

Reading a part takes three reads: slot, offsets, bytes. A page is checked against its hash before it is used or served.

Blocks can be stored in any order, so a log may have gaps while it is being fetched or repaired. A stored block always
extends the one before it, if that is stored too. A repair appends a new frame and moves the slot; the old frame stays
until the file expires.

| write | syncs | a power loss leaves |
|---|---|---|
| the next block | 1, for frame and slot together | the block, nothing, or a slot that points at a torn frame, which is cleared on opening |
| a witness's backlog of four blocks or more | 3: the newest, then the others as below | the newest with a gap below it, which is fetched again |
| older blocks (backfill, repair) | 2 a batch: frames, then slots | some of the blocks, never a torn one |
| dropping an abandoned tail | 2 or more, before the new block | gaps, never two neighbours that disagree |

After a failed write or sync the slot is cleared and the frame cut off, because the operating system may go on showing
bytes that it will never save.

## Journals

A journal is a run of entries: length (4 bytes), checksum (4), content. The checksum is a CRC-32 over the length (as 8
bytes) and the content, continued from the previous entry's checksum. The first continues from the CRC-32 of the *base*,
which for `journal` is the root of the head that the records follow. Replay stops at the first entry that fails.

So a torn tail, and entries left from an earlier block or another history, are all ignored, and the file is reused from
its start without being emptied. A tick costs one write and one sync.

While a large block is being packed, later records go on into the same journal. Before that block is stored, they are
written to the other file, with the block's root as their base. A restart reads whichever file follows its head.
