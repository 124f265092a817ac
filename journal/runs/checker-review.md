# Attacks on the checker

## Problem

The simulator's liars tell the lies that the checker's authors thought of. A model that had written
none of `crates/check` read all of it, wrote down how it would lie, and staged each lie on logs
built record by record (`crates/check/tests/lies`). At 02a0157, 26 of the first 45 tests failed,
although the simulator kept its promises in all but a few runs in a thousand.

Most holes had one of three roots: a value that the liar chooses (a date, a cursor, a word) decided
which check was run; a check was skipped because "another vertex covers it" when none had to; or an
answer depended on the latest roster.

## A false cause shown as verified

| attempt | why it worked | fix |
|---|---|---|
| Forge a session that starts after a better offer | The commitment was verified only if the sender had sent more after its cursor. | Always verify it. |
| Acknowledge an offer, and log no session at all | A peer without a session was not asked. | Ask it for acknowledgements. If it cannot be read, that is no gap. |
| Cite a belief 200 ms after logging its withdrawal, and say so in a word | It passed as in flight. | Fixed twice at once; 0751e6d was kept, as it also covers beliefs that are not cited. |
| Finish a task on a failed disk | Only a choice's positive requirements were checked, and no claim covered the rest, so witnesses missed it too. | The claim `disallowed`. |
| Ignore a withdrawal, or a better offer, and blame the flip on a correct peer's next message | The result was right, and the trigger had a bearing. | `look/trigger.rs`. |
| Blame a change on an upgrade that never was | A trigger that is not an event passed unseen. | The same, and the upgrade must open its version. |
| Lose a route a second time, for a better reason | `replaces` was not compared with the index. | `misreplaced` is tested on the change asked about. |
| Sign a message, wait for the reaction, and log that as its cause | Within one millisecond every step checks. One liar is enough. | Vertices on a circle are unverified. There is no claim for it. |
| Date a receive before its send, or a send after its commitment | The batch was fetched, but its date was not read. | `bad-batch`, `unreached`. |
| Date a false record far ahead, or deliver a false send after the lookback | Both became standing leaves, which are not checked. | A leaf must be dated before the cutoff. A send older than 12 hold times at its receive is unverified. |
| Rest a send on a false route that is no vertex, or is old and dated ahead | A route under 100 ms old was taken as checked. | Only if the step names it, and it is not standing. |
| Excuse a missing route with a forged loop, or a false route | Why-not confronted what was missing, not what stood in the way. | It confronts obstacles at the first instant with one, and at the end. |
| Answer a why-not with an old false route that went during the window | Only the end of the window was checked. | The start is too. |
| Keep back a logged send | The sender was named, but the send stayed a verified root cause. | Evidence marks the vertex that it disproves. |
| Ask for the effects of a forged receive | A forward walk never matched its root. | It needs its batch. |
| With a key that has been replaced, speak for its node, or renew a withdrawn belief | Any version's key was good. | The key must be the one that the node had by then. |

Two more left a lie unverified, but its teller unnamed: a block that starts in the middle of a step,
and a withdrawal dropped before the lookback (simulator seeds 837 and 1057).

## A correct node named

| attempt | result |
|---|---|
| Log a batch signed with a peer's replaced key | Worked: `sent-otherwise` against the peer's current head. Such a statement is no longer the node's own. |
| Make a whole file of evidence with a replaced key | Works, and cannot be fixed: nothing dates a signature. In docs/trust.md. |
| False words about correct peers; pages from another log | Held: a word can only call for proofs. |
| Claims with chosen positions, keys and floors | Held, by reading and by the recorder's `accuser` test, which now tries `disallowed` too. |

## Two digests, or a silent gap

| attempt | why it worked | fix |
|---|---|---|
| Quarantine a node, and ask an old why-not again | Possible senders came from the latest roster. | From the node's rosters during the window. |
| Leave a belief out of a word, under `why-not --gone` | The word shaped the graph. | That case goes to proofs. |
| Log a true message unsigned, while its sender is overdue | The answer was complete without the send, and later with it. | A gap until the sender has sealed past the receive. |
| No lie: a message waits 40 s in a queue | `effects` gave up after 2 hold times; a sender may take 10. | One constant for both. |
| A false word that leads to pages which no witness sees a need for | The answer stayed partial, although witnesses were there. | When a witness gets no further, the job starts over without words. |
| No lie: why-not at a node with an empty log | It had no block to take the rules from, so it was a gap. | The rules of the block at that time. |

## Files

No altered file passed: empty, cut, unsigned, spliced, with a vertex, gap or fault removed (even
signed again by the asker), or with any of 400 bytes changed. Honest files could be made to fail:

| attempt | fix |
|---|---|
| Give a word on a topic after its proof has failed, so that the offline walk takes another way | A failed proof is remembered, and the word refused. |
| Two pages under one id, of which the offline walk kept one | Both are kept. |
| Another question puts a page in the cache after this one gave up on it | A job that gives up leaves the cache. Found by reading; it has no test. |

## Cost

| attempt | fix |
|---|---|
| Accuse oneself with a claim whose look is a cross product, or a large state at thousands of instants | Rows passed are bounded by rows read, and a window by its lookups. |
| Fill a log's 1 GiB with junk, so that a witness's pages are not unpacked | Unused pages are dropped first. |
| Beliefs from 65,000 peers in one lookup, each filtered from the whole list | Sorted once. Found by reading; not timed. |

No panic or endless loop was found. Left as it is: one accusation can still cost its receiver a million
lookups (25 s in a debug build on a loaded machine), and two colluders can make a chain as deep as their
logs, one round trip a hop.

At 0884d38, 2,000 simulated runs from seed 20000 kept every promise, so the stricter checks doubt no
correct node there. What they add to the cost of a question was not measured.

## What was not closed

Running the rules before every step, and testing `misreplaced` on every vertex, would catch the
remaining false triggers. By estimate each doubles the lookups of a question, so neither was built.
docs/trust.md lists what is left to a replay.

## The tests can fail

`tools/switch-off-checks.py` at 0884d38, out of 53 tests:

| switched off | the test that must notice | red in all |
|---|---|---|
| sealed: the quorum | `sealed_needs_the_notaries` | 1 |
| sealed: the hashes of pages | `sealed_needs_the_pages_that_were_sealed` | 1 |
| follows | `follows_needs_a_trigger_with_a_bearing` | 1 |
| matches | `matches_needs_the_send_or_its_signature` | 2 |
| still stood | `still_stood_needs_the_latest_of_each_cause` | 2 |
| connected | `connected_keeps_a_liar_from_framing_a_true_event` | 2 |
| confrontation | `confrontation_finds_an_offer_that_was_left_out` | 16 |

The conditions overlap, so most lies trip two of them. These tests ask about one event, so that the
check of the state at the end of a window cannot stand in for the one that is switched off.
