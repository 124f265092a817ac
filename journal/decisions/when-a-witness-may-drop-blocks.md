# When a witness may drop blocks

## The problem

An owner that lost its disk may resume from less than one of its witnesses holds, and that witness must then give up the
longer tail. A liar would use the same request to erase sealed history from the only correct nodes that have it. No
figures decide this one: it was settled by cases, which are tests in `crates/proto/tests/copies`.

## Options

| rule | why not |
|---|---|
| Never drop; use a spare instead | A fleet of four has no spare, and would never get its third copy back. |
| Drop for any new incarnation | A liar draws one at will. |
| Drop what a fresh seal does not cover | A delayed offer from a dead incarnation would displace the live one's confirmed, unsealed blocks. And a report already on its way to the notaries could be sealed just after its blocks were dropped. |
| Keep both histories | Two blocks under one number in every lookup, and a liar can make any number of them. |

## What we chose

A stored block goes if it disagrees with the blocks under the sealed head. Until a seal says so, the witness refuses the
new block, and the owner gets it sealed through spares.

An owner that has found too few witnesses for 10 s *insists*. Then a tail goes if a seal fetched in the last second does
not cover it, that seal is dated at least 2 s after the tail, and the new block is from another incarnation.

At first every owner could do that at once. But no age makes a tail safe to drop: a report can be sealed however late it
comes. `a_tail_stays_while_a_late_report_could_still_seal_it` ended in a logged loss under that rule.

We first guarded only the tail. But a liar can offer a block far ahead, which displaces nothing, and let the witness
backfill a false history down over the true one. So the same rule applies to filling gaps.

## Dropped blocks are kept aside

That still left a race, and I first thought that it needed an unlucky owner. A liar can stage it at will: have a tail
confirmed, replace it by insisting or from far ahead, and only then report the first tail to the notaries.

So a block that the seal has not ruled out is never destroyed. Its frame stays in the file, a small list names it, and the
witness serves it by hash until it holds what was sealed under that number. That is "keep both histories" after all, but
only for reads by hash, where two blocks under one number do no harm. The list has a limit, and past it the witness refuses
the new history, which hurts only the owner.

Moving a sealed block back from the list by itself would need a fresh seal at the right moment. Instead it returns as any
block does, by a fetch from the owner or another keeper.

## Who may store

A fixed number of guest places on each node was the first idea for keeping strangers off a disk. Adjacent liars could
fill every place near a victim, whatever the priority. Instead any owner may store 256 MiB, and more only once a seal
names the node as its holder. A row names few holders, so a liar has only a few unlimited places at a time.
