# A proof is the set of pages that a reader touched

## Problem

The first design had four kinds of proof: a chunk with its Merkle path, a snapshot range, "the next
record points back at this one", and a peer's signed word. Each needed a builder, a checker and a
kind of evidence. It also needed lookups to be canonical: a liar with two successors for one record
must not be able to show each asker another.

## Options

These were weighed on paper; only the last was built.

| option | trouble |
|---|---|
| `prev` pointers, and the next record as proof that one stood | Not canonical: a liar keeps two successors and picks. A key that changes every tick costs up to 20 chunks to walk back through one second. |
| Records sorted by key inside a block, so that chunks are the index | The best locality, but the log is no longer append-only within a block, and proving absence costs a whole chunk for each block. |
| Each reply is a typed proof | A second implementation of every lookup, in the server. |
| Content-addressed pages under the head, read by one deterministic reader | Chosen. |

## Choice

A log is a tree of hashed pages. The server runs the *checker's own code* on its store and returns
the pages that it touched. The checker runs it again on those. So there is one reader, proofs share
pages without any work, a lookup has one result even on a liar's log, and evidence is only a claim
with the pages that testing it reads. A saved answer is the pages of the whole walk, and `check` is the
same walk without a network.

The price is that all work is done twice, and that proofs move whole pages.

## One seal, the latest

The design read each question from the first seal after its window, so notaries had to keep every
table: an estimated 14 GB a day each at 2,400 nodes. But notaries already refuse a head that does not
extend the last, so every later head has the same past. The asker uses the latest seal, and notaries
keep no history. What is lost is knowing *when* an old block was sealed; each row keeps its last few
late spans instead.

## The block is the unit of copying

Streaming each tick to three witnesses is 60 syncs and packets a second for each node. Copying whole
blocks is 3. A confirmed write closes its block early, so `put` still returns in tens of milliseconds.

## Wrong guesses

- A retracted link was first offered as a cause of every absent route near it, so "never originated"
  came out as "withdrawn". It now counts only if the explanation does not show the same absence at
  the link's other end. At first it was left out of the graph in that case. But a gap can hide the
  other end, so a partial answer showed a link that the complete one dropped. Holding the link back
  whenever there is a gap would lose the usual reason for a missing route while any node is down. So
  the link is always a vertex, and only its rank as an obstacle depends on the other end.
