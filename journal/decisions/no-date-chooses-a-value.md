# No date chooses a value

## The problem

A node takes back the writes of a branch that its log has left, unless the log has a later write of the key. Dates decided what was later, with three special cases on top.
A restore can repeat dates, so a put from a backup won over a confirmed drop, in silence: sequences 710480 and 9202094, and two restores whose older backup was cold.
Where a keeper's copy did not reach the fork, the start of the doubt stood in for it. Once doubts may begin with the log, that brings dropped keys back.

## Options

| option | verdict |
|---|---|
| The log's own branch always wins | The rule of 0.4.0. It loses what was written [between two restores](../bugs/two-restores-and-the-older-write.md). |
| Dates, where the node was down for all of the other branch | The rule of 0.5.0. Slow clocks after a cold backup leave the same blocks with the opposite order. |
| Era, then position, and a conflict for all else | Sound, but too timid. After one unmarked restore, each key that was written before and after it is a conflict, although the order is plain. |
| **Era, then descent, then position** | Taken. |

*Descent* is what the blocks prove without clocks. An incarnation that goes on from another's block was started after that one had stopped, so all its writes are later, even than those on the branch that it lacks.
What remains is two starts from the same blocks in one era. There the node keeps its value, and `status` lists the key. A marked restore never leads to that, since no write is confirmed before the next era.

## What it took

- **The first block of an incarnation has no write of its own.** It holds the journal of the one before. Counting those as the earlier incarnation's replaced the rule that "times and positions decide in that one block".
- **A restored write needs its origin.** Its reason has only a date. The log now follows it with a record of the era, incarnation and position where it was first logged. One that 0.5.0 restored has none, so another value for its key is a conflict.
- **A snapshot shows only that a write came no later.** Its origin is inexact: it can lose by era or descent, and wins only within its incarnation.
- **The fork is found by block number.** If an incarnation of the branch is in the log too, the fork is its last block there. Otherwise the peaks of the branch's history tree give a head that both share, and keys that the log has written since may become conflicts.
- **A repeated write is logged once an hour,** and stood for its repeats by a rule of its own. Descent covers that, provided that it is logged again in each era.

Conflicts are kept in memory only. Keepers show the branch to each new incarnation, so the list is back within seconds of a restart, even on an empty disk.

Dates still say which branches are read at all: one must end in a doubt or a lost span, or a liar could show an unconfirmed tail from any crash.

## Tests

`keys_that_two_starts_from_one_backup_have_written_are_listed…` and `a_drop_under_slow_clocks_wins…` leave the same blocks with opposite true orders.
The judge of sequences accepts a stale key only if it is listed, and another incarnation confirmed a write of it in the same era.
