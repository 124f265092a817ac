# Reading the notaries' log of notes

## The problem

Any use of the fleet's notes took every node's chain: 10 to 16 MB on 2,400 nodes, and two thirds of a proof. Comparing notes with logs was 45% of a flip's CPU, and five of six `LIMIT` lines.

## The roofline

A `why` needs the links and the notes of one prefix. 19,200 links at 7 bytes are 130 KB, once. After that a question needs one path down each tree: a few KB.

## Measured

`notes::scale`: 2,400 nodes, 19,116 links, 10,000 prefixes, 50 changes of origins and one new cost a second. A build at `opt-level=1`, on a busy machine. The window is a minute.

| | chains ([as measured then](notes-in-the-seal.md#measured)) | the notaries' log |
|---|---|---|
| a cold asker fetches | 2.6 to 6.9 MB, growing with the age | 141 KB in one request |
| a later question about another prefix or an address, up to 4 minutes back | the new pages of all nodes | 5 to 7 KB |
| the notary's work | 11 to 22 ms | 0.3 to 0.5 ms |
| unpacking, and the first lookup of the links | 50 to 73 ms | 17 ms |
| the links for another window | 2 to 3 ms, after the first for its span and seal | 4 ms |
| notes in the proof | all that was walked | 132 to 142 KB |

## Choices

| question | chosen | the other way |
|---|---|---|
| What do questions share? | The decoded snapshot, by its hash and topics. It lasts for minutes, and each question decodes the changes. | To keep a whole lookup fails, since each seal has a new head. |
| Does a gateway leave the links out of a proof? | No. They are 130 KB, and near clients run the walk themselves. | It takes a distant client another round trip whenever the snapshot is new. |
| What if no notary serves a page? | One gap, and the answer goes on from the nodes' own chains. | Without the gap, a liar whose headers name other notes could make two complete answers differ. Without the chains, a partition would have no trials. |
| May an offline check use a snapshot that its process has? | Only if the proof has all its pages. | A gateway could leave them out, and the client would save a file that does not check. |
| Where do fetched pages go? | To the question, and to a shelf of 16 MiB. | With the shelf alone, a window of some days would push out its own first pages. |
| When? | With the first wave. For a job, each node's senders come with that node's first request. | On demand, it costs a round trip and a try. |

## Notes as a node's own word

In format 5 no notes are compared with records, except at a sender whose message the trail's logs contradict. 17 of the 33 tests in `false_notes.rs` then failed, and all still run in format 4.

We had expected all of them to be about ways that no route had taken. Four were not. The asked node had held the offer, and `why-not` missed it, since the model nominates only ways that the notes have.
Now `why-not` reads the asked node's offers that have ended since the tuple last came, and follows each whose path has a link or a source that is not noted. It costs those few records.

| other ways to do that | why not |
|---|---|
| Follow every ended offer | After a withdrawal, each is a dead path through the fleet. |
| Compare the notes of the nodes on those paths | About 30 logs a question, and a liar can ignore the input instead. |

A test as a user found one more: a `why-not` showed a liar's filter that its notes lacked, could not confirm it in a trial, and did not name the liar. Now each input that a `why-not` shows is looked up in the notes.

Trials rest on every node's notes, but to list 120 liars with their evidence in each answer would tell nobody anything. `known_liars` has those that noted an input for the asked key, or passed a value on in a trial.
A liar that is off every path because of a false cost is not listed.

## Earlier formats

Their chains are still read, and compared as before. A file has them as one zstd frame, and no part for a log that only served its chain.
