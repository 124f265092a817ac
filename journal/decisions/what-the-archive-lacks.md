# What the archive lacks

## The problem

Five tests on real nodes had a recovery give up a sound archive, or stop for nothing. In each, the code could not tell "I cannot read it now" from "it is not there".
A read gave bytes or nothing, and a listing gave names with no word of whether it had been cut.

## What a store can say

| reply | type | who can bring it about |
|---|---|---|
| The bytes | `Found::There` | |
| S3's code for a missing key, version or range | `Found::Absent` | |
| A refusal of this one object: its class, its encryption key, or access | `Found::Withheld` | Its uploader, and an operator |
| All else: a timeout, an expired token, a proxy's 404, a listing that is not whole | An error | Only the store |

`Withheld` was the hard one.

| option | verdict |
|---|---|
| Count it as an error | One liar's object stops every recovery. That was the old behaviour. |
| Count it as absent | A lifecycle rule that moves all to Glacier has a recovery give up everything. |
| **An error if more nodes' copies are withheld than may lie** | Each keeper that deletes a file has first put a catalog in its own name, so a true file has several. Three liars among a log's possible keepers can still force `--without-archive`. |

Only `archivist/search.rs` decides that the archive lacks something.

## Where a part goes that only the archive has

| option | verdict |
|---|---|
| A stub, for the part below a hole | Not built. It needs no download, but the owner then cannot gather its inputs from those blocks, and the extent of a loss is worked out from stored labels. |
| **The last file goes back onto the disk, or into a branch** | The keeper is then like one whose disk survived, so the planner and the return of late writes needed no new rule. It costs one file's download for each hole. |

The same search runs without an operator: for each gap that no peer fills, and once in each run for each doubt in the roster. So `--without-archive` now costs time, and not data.

A branch from the archive is shown only when it is finished. An owner that meets a hole in a branch takes that for good.

## Two lying witnesses

To wait for all three witnesses lets one liar, or one node with a wrong key, stop every recovery. Two successes still settle a log. The third now gets 20 s more, and takes the ends of all its logs before anything else.
If it misses that, the search for the new doubt brings the files in afterwards. One liar can so add 20 s, and two can still hold the command for ten minutes.

## Notaries

| its disk | the store is down | why |
|---|---|---|
| Empty | It founds no cluster. | Nothing records yet, so waiting costs only a first start. |
| Has no mark | It votes. | An unmarked restore and a power cut look the same to every disk, and the store cannot be asked. To wait would let the store's outage stop each cold start. The fleet halts when the store is back, and `recover` then keeps both histories. |

## Wrong guesses

- `StringEqualsIfExists` for the storage class made SeaweedFS 4.18 refuse every put. `Null` works.
- A review read that an alarm about a deleted copy never clears. It does: a shelf keeps an emptied log, and its next step ends the trouble. A test now shows that.
- The gap in `why` during an outage looked like the one in `get`. It is [another](../bugs/an-outage-of-the-store-blinded-the-present.md), and is open.

## What was run

`seeded_sweep` in `crates/archive/tests/keepers` gives a witness up to three random runs of a log, a liar's partial, withheld or broken uploads, a store that fails at a random step, and power cuts.
It must end with all that its disk and the archive had. Seeds 100 to 400, 1,000 to 1,200 and 2,000 to 2,200 passed.

The simulator's sequences [now have an archive too](../runs/sequences-with-an-archive.md).
