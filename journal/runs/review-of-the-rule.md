# A model review of the one rule

## Method

A model that had written none of the verifier read it against `docs/trust.md`, and staged each suspicion as a test in
`crates/check/tests/lies`. The simulator and the exhaustive search had found none of these. They edit what a *receiver*
logs and what a sender *sends*; most of the holes are in a sender's link records, or in what the fetcher leaves out.

## What broke

| hole | effect | fix | test |
|---|---|---|---|
| The cache of states upstream kept each state's own trust, and not that of what it rests on. | A standing leaf was a verified root cause over an ignored withdrawal, if the question had met its state first. The liar was named. | Doubts are passed down to every cached state. | `upstream.rs` |
| If a sender's list of sends could not be read, both ends of the span were settled and nothing else. | Whoever fetches could leave out one page, and an offer that was hidden in mid-window gave a clean answer. | That is a gap if a session was open. | `withheld.rs` |
| The receiver's cursor was held against an *attested* send after the choice to read the pages had been made. | Any neighbour could make a correct step unverified at will, unnamed, and differently in each asking. | The cursor is part of the doubts that send us to the pages. | `framing.rs` |
| Acknowledgements in a sender's log were used without their signatures. | A made-up one left a correct node's history in doubt, with nobody named. | The list from the pages keeps only signed ones. | `framing.rs` |
| A skipped send was looked for under the session that the sender's log gave. | An `Open` that was only logged hid who had kept a send back. | It is looked for under the session that the receiver held. | `framing.rs` |
| Each reset counted as two of 64 disputes. | An honest link that reset 33 times made a window partial, and said that its ends disagreed. | 1,024, and a true reason. It is still a limit. | `framing.rs` |
| Cursors were compared by position alone, and a sender that lost its tail uses positions twice. | A correct receiver was unverified, with "messages out of order". | A receive that an earlier incarnation signed does not count. | `framing.rs` |
| A burst that was cut, as by the lookback, was checked only at its end. | Its `before`, `first` and `changes` were a liar's word in a clean answer. | It is checked whole, up to 256 changes. | `bursts.rs` |
| The digest has no root causes, and a file of checker 1 was upheld on its digest. | An operator could sign a file that blamed any input in the graph, and it was `VALID`. | Its causes must be proven, or be leaves that are short of pages. | `files.rs` |
| A sender's index entry was trusted to point at its own key. | By reading only: a correct receiver in doubt, unnamed. | Such entries are passed over. | none; the packer cannot write one |

The pattern: each was a fallback that *passed* or *doubted* where it should have asked for more. "An attestation can only
pass" was true of the first comparison and not of the code that was added after it.

## What held

No way was found to have a correct node called a liar: every fault goes through evidence that is checked apart from the
verdict. After the fixes, 60 random runs with absurd sends added to a neighbour's attestations had no panic and lowered no
status, and in 60 runs no single page that was left out changed a complete answer. The tests keep fewer seeds. Hints and kept findings are tied to the head, the frame and the rosters.

## Still open

This is the list as the review left it. The replaced key, seed 9100, the doubt about a list and the masked receive have been closed
since: see [the lawful run](../decisions/lawful-run.md#the-third-round).

- A node that acknowledged a session and logged none of it passed, with no gap, if that peer's log was not served. A gateway
  could arrange that. We first left it, thinking that a gap would make every answer next to a long-dead peer partial. That was
  wrong: a long-dead peer's head already says that it sealed nothing about that time, and no page is asked for. The gap is
  now listed. A margin of three hold times was added and removed, since a test showed that it never had any effect.
  The old test of a "long dead" peer had staged a live one that was merely not served, which is the attack itself.
- A replaced key of a correct receiver can still sign an acknowledgement that puts it in doubt. Ignoring such keys would
  let a liar clear its past by replacing its own.
- A file that claims checker 1 can leave out the pages that would convict. `check` then shows those vertices as
  unverified, but exits 0.
- The start of a cut burst with over 256 changes is the node's own word, and only `cut` says so.
- Seed 9100: a withdrawal that was owed since before the checked span shows the value that it ends on the node's word.
  We first took that for the cut burst above, which was a real hole but another one.
- A doubt about a list is not given its own gap if the answer already has a gap or a `lost_data` fault anywhere.
- After a sender has lost its tail, a receive from that tail can mask a later one that really is out of order.
- Finding where an account starts compares whole states, so a long attestation on a wide pattern costs its length times
  the receiver's beliefs.

## Second review: faster paths, taking writes back, and the judges

The list above is as it stood after the first review; `docs/trust.md` has what is open today. A model that had written none of it
then read what had changed since `efa4dd6`.

| hole | effect | fix | test |
|---|---|---|---|
| Signatures were remembered by the position of their batch, and a snapshot's copy has the same position. | A liar redated the copy. Once the true record had verified, a clean `history` kept a route for 29 s after its withdrawal. | The commitment itself is remembered, and a false copy is named. | `cursors.rs` |
| An asker took the largest offer of evidence against a node, and lost spans count as pieces. | One lying notary could pad its offer with spans, and hide a proven lie or a correct node's gap. | Spans are gathered from every notary. | `query/src/walking/lies.rs` |
| A keeper chooses whether a branch reaches back to the fork, and without the fork only clocks decided. | A displaced twin's unconfirmed write overturned a later, confirmed one that had changed nothing. | The run that wrote the log at that time counts as later. | `proto/tests/twins.rs` |
| Each piece of a branch was admitted as its own span, and the fleet keeps twelve. | By reading: a keeper could use them up, and the span of the whole branch was no gap. | Admissions back off and merge. A liar can still delay a gap. | `salvage/admissions.rs` |
| A restored write's first time is read from its reason, which a client chooses. | By reading: a write with a copied reason counted as old, and could be overturned. | Such a reason gets a full stop. | `salvage/verdict.rs` |

The pattern this time: a cache or a quota whose key was something that the liar picks. No simulated liar writes a false copy into a
snapshot, lies as a notary about evidence, or serves half a branch, so no sweep could have found these.

### What held

| what | how it was tried |
|---|---|
| The decoded chunk | The old and new decoders agreed on 60,000 chunks and 2.4 million mutations of them, of which 1.4 million decode. |
| Batched signatures | By reading. The library uses one validity rule for a batch and for one signature, and a failed batch falls back. |
| The survey, retries, shared listings and abandoned tasks | By reading. A survey can only pass what leaves a blank graph blank, and a listing only merges what the same index gives. |
| The two new grounds for evidence (half a batch, a false upgrade) | By reading against the recorder of this release and of release 1. A correct node logs neither. |

### The judges

Each new reading of the lawful run uses only what was on the wire, or what is the liar's own word, so each is an honest run. Five
excuses were wider than their reasons, and were narrowed: writes from before the backup, a root cause that is lost between two answers,
the trigger of a standing vertex, a due send of another value, and a lead that was late only on the answer's own word.

With one check switched off at a time, the simulator's seeds 1 to 60 still go red:

| switched off | red runs |
|---|---|
| Connection | 35 |
| Beliefs | 14 |
| The state after a step | 6 |
| Acknowledgements | 2 |
| Owed sends | 2 |
| Agreement of cursors, or a link running out | 0, and none in the single edits or in at least 60 runs of the random liar |

So the simulator says little about those last two, and staged tests have to. `tools/switch-off-checks.py` had rotted twice: one
patch no longer applied, and no test failed without the agreement of cursors, since a newer check caught the same lie first. Both are mended.
A guess that was wrong: that the newer check had made the agreement needless. A liar that logs an old heartbeat gets past it.

Not closed: the simulator does not check that a restored span becomes a gap. The history checker and two tests do.
