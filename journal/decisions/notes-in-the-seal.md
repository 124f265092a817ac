# The fleet's inputs, without reading the fleet's logs

## The problem

Two things made a question read every log. A rule that takes a message from anyone can only be checked against all possible senders, and
the cause of a change in routing can be an input at any node. Reading one fact from each of 2,400 logs costs a request, a head's signature and
about 9 KB of pages for each: some 145 ms and 21 MB, against a budget of 20 ms at the gateway. One node that hid its log made every job's answer partial.

## The roofline

At 2,400 nodes the fleet has 19,200 links and 10,000 prefixes, at about 20 bytes each: 0.6 MB. They change about 50 times a second: 1 KB.
So a cold asker must read and hash about 1 MB, which is 1 ms, and a warm one next to nothing. Anything that is paid for each node in each
question, even a 32-byte hash, is more than the news.

## Options

| design | cold | each later question | why not |
|---|---|---|---|
| Look the inputs up in each log | 2,400 requests, 21 MB | the same | Too slow, and a hiding node is a gap. It remains for old blocks, and for a node past the limit. |
| A table of notes under each block's header | 2,400 requests, 2.7 MB (estimated) | most of that, since every root changes every second | The way from a head to a header is the cost, not the notes. |
| Notaries keep one index for the fleet | 1 request | 1 lookup | Each must recompute it, and 30 days of it must survive restores. Not built. |
| A filter in each row, of the keys that changed | 1 seal | 1 seal | It says who changed lately, but a question also needs what stands, and removals a week old. Not built. |
| **A chain of pages for each node, named by its row** | 1 request, 2.5 MB | nothing, unless the row names a new page | Chosen. |

The chain lies in the node's own blocks, so copying, repair and expiry needed no new code. The row's hash is the "last changed" mark.

## What had to hold

- **A leader must not be able to seal a head with other notes.** A second signature would double the notaries' work, and a field in `Head` would
  change every message. The header now ends with the notes' hash and is hashed in two steps, so 32 more bytes let a notary check it against the extension.
- **The past must not change.** Notaries check that each page follows the last, and that its skip links are among the last one's. Every way down the links
  then reaches the same pages.
- **Notes must never hold up a head.** The first design had notaries refuse a head without its notes. Then a long partition, a lost disk or a restore each needed
  the writer to rewind its chain before it could be sealed, and any mistake there would stop a correct node for good. Now the row has `since` and `until`, the notes may
  fall behind, and readers use the log for the rest. The price is that a lying leader can leave notes out, which makes questions slow. At first it also [changed past answers](#a-row-that-moves).
- **A witness must be able to prove a difference.** Its replay only suspects positions. `Log::misnoted` tests one, and a seeded test shows that it is false
  at every position of every block of correct logs, through changes of rules, overflows and losses.
- **Which tables?** Jobs' inputs are a thousand times as many as routing's, and their trails find them. The rule is by shape: tables that are joined with a message and with no choice.

## A row that moves

We had taken the notes and the records for two ways to the same facts. A review showed that they are not. False notes differ from true records, and a search of
the records stops after 32 snapshots where true notes do not. The row chose between them, and rows move: a restart raises `since`, late notes raise `until`,
and a longer chain can pass the reader's limit on bytes. So a liar changed an old question's causes, and a lying leader changed a digest with every log true.

| option | why, or why not |
|---|---|
| Keep former chains in the row | It mends only restarts. Late notes would need an entry each too. A row is bounded, so a lying leader could fill every row, and end all notes until those expire. |
| Search the records without a limit | It mends only true notes, at up to 9,000 snapshots a log. |
| **Find the same pages through the log's headers** | Chosen. The header at the period's end never changes, so the log alone decides between pages and records, and the row is a shortcut. No format changed. |

Notaries check only the last header of a head whose notes they take. A liar can have another header name other pages, and then its row still matters until a witness
proves that. The search for senders also still turns to the records where a row does not speak, which differs only if the notes omit a receiver. Both are [known issues](../../docs/known-issues.md#answers).

## Measured

`measure_the_notes_of_2400_nodes`: real packers, 19,058 links, 10,000 prefixes, 50 changes a second, a snapshot every 68 s. CPU time of one thread, on a machine with a load of over 100,
so about twice what a quiet one takes. The fleet adds 72 pages and 21 KB a second. The pages are a fifth smaller than real ones, since no messages were sent.

| a cold asker, about a minute that ended | pages | bytes | at the notary | unpacking | first lookup of all links |
|---|---|---|---|---|---|
| 2 s ago | 8,174 | 2.6 MB | 11 ms | 23 ms | 27 ms |
| 1 minute ago | 12,317 | 3.9 MB | 11 ms | 18 ms | 32 ms |
| 10 minutes ago | 22,799 | 6.9 MB | 22 ms | 33 ms | 40 ms |

| once the pages are at hand | walking the pages each time | one flat list for each span |
|---|---|---|
| all links, for a period that was asked before | 0.1 ms | 0.1 ms |
| all links, for another period | 12 to 18 ms | 2.2 to 3.0 ms |
| one prefix | 3.8 to 4.8 ms | 0.5 to 0.8 ms |

So a cold asker pays about 50 ms, which is far from the roofline of 1 ms and a tenth of its budget. Most of it is allocation for small pages.
The first question about each span under each seal builds the list again.

On a recorded cluster of 150 nodes with 7 liars, `lab bench cost` read 2 logs for a `why` about an evicted output, and 14 for a `why-not` about its job.

The first version walked each node's pages again for each period, and that was 16 ms of a question: 7,000 pages, each several pointers away. Spans now lie on a grid of 32 s, and each has one flat list.
A wider span must not change an answer. So a block whose changes did not fit cuts the chain short at that time, and does not spoil the time before it.

## Wrong guesses

- Sessions cannot all be noted: a job opens and resets one for each pair of workers. Only a reset that takes a belief of a noted table is, with the batch that ends it.
- A checkpoint every few hours would keep chains short, but restarts, refills and expiry all begin at a snapshot. So each snapshot has one, and they are half of all pages.
- A question in a cluster's first minute read every log, since its window began before the first page. An empty first page now speaks for all earlier time.
- The roster version had been left out. After any change of members or rules, each question read every log again to learn it.

## False notes hide causes at other nodes

Notes were taken as their node's own word, like its inputs. But a node could run its links truly and leave them out of its notes. The trials then found that a correct
node's filter made no difference, and the answer dropped it and was clean. Even `misnoted` evidence changed nothing, since only the lies of shown nodes were looked up.

| option | cost in a correct fleet | |
|---|---|---|
| Read the records of a node whose notes are proven false | none; an asker that has read notes fetches each listed liar's evidence once | [Taken back](notes-that-are-proven-false.patch): the cause then appeared in answers about the past, which must not change (simulator seed 4200000002). It should come back as a lead. A proof listed those nodes, since nothing else leads a check to their parts. |
| The same for every proven liar | none, but 120 logs for each question at 2,400 nodes, and each one that is hidden is a gap | Dropped. |
| Read the records of a node that a peer's input names, if its notes never name that peer | one pass over the links for each span and seal, not timed; one log for each link that is half set up | Built. True notes are kept, since they reach further back than a search of the records. |
| Check against logs all that blocks a rejected cure | the logs around every change that makes no difference | Built for filters and origins: the 32 nearest nodes that the trial reaches, and those named by a logged belief that the model lacks. It uses no evidence, so no past answer changes. Around links that would be an estimated 40 to 200 logs a question, so only peers that disagree about a link are read. |

Open sessions would be a better witness than the peer's input, but notes list only resets. A liar can now make questions read one log for each stranger that its inputs name.

## Left

- Notaries keep 64 MiB, which is about 20 minutes at 2,400 nodes and the full rate. Older pages come from each log, once for each gateway, and a node that hides its log is then unknown.
- A liar can say that its notes did not fit, or send none, and hide its log as well. It is then unknown too.
- An old question passes up to 7 pages on each level of links. Links apart from bodies would halve those bytes.
- After a cluster takes up roster format 3, its notes know no removal from before. Questions that need those read the logs for one lookback.
