# One meaning of "whole"

## The problem

Five places decided for themselves whether a copy was whole: the refill, `/ready`, `COPIES`, `accept-loss` and deletion. All took a copy for one run of blocks that ends at the tail.
An independent test of data loss showed eight ways in which they disagreed, and in most an operator who followed the manual destroyed sealed history.

## What we chose

A block is *owed* if the sealed head proves it, a question within the retention may need it, and no accepted loss covers it (`copies/wholeness.rs`). A store lists all its holes.
It gives them up together, once every source has said of each that it has no block there which the tail proves. Any later damage, fill or longer retention voids that.

| option for getting past a hole | verdict |
|---|---|
| Take any block that the owner has signed | An abandoned branch, or a thief's, would close the hole, and the true blocks would never be asked for. |
| Take blocks of the same incarnation | A hole often has a restart in it, and a lying owner can fork an incarnation. |
| **Take what the tail proves** | Taken. The source shows its last block in the hole, and the asker checks it against the history tree. |
| A new request for that | A peer on 0.4.0 would stay silent, and silence is waited for, so an upgrade could stall. The answer goes in `Fetched`. |

We first thought that this was all. But block 63 holds the only way to blocks 0 to 62, and a damaged block is never copied. So one flipped bit there would still have cost all before it.
The source therefore gives the sound pages of the way to its block, and the asker keeps them in the file `bridges`. That one way has every page of the hole that any earlier block needs.

## Limits

Blocks that no surviving page links to the sealed head are not copied. No answer can use them, and an accepted loss names them. Copies that have them keep them.

## Cost

A log with holes is asked about every 15 s, as before, now once for each hole. A node on 0.4.0 that restarts beside an upgraded keeper of a log with a hole is not ready until it is upgraded.
