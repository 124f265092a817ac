# Saved files that outlive their roster and their program

## The roster

An asker learned newer roster versions in memory only. `check` then refused the file that it had just saved, and called
evidence under a rotated key forged. The history checker found it.

| option | verdict |
|---|---|
| Save the versions to `roster.json` | Done, but it does nothing for a third party, or for a read-only folder. |
| Put whole versions in each file | A version of 2,400 nodes is about 230 KB (estimate), so five changes would pass the 1 MB for evidence. Not built. |
| Put each version's difference in each file | Done. A rotation is about 200 bytes (estimate). The root's signature is on the whole version, so the difference needs no trust. |

`put` had the same fault in another form: it never meets a seal, so it never learned a rotated key. It cannot retry
after a failure, since the node may have taken the write. So it asks that node for newer versions first.

## The program

`check` demanded the same JSON as the program that saved a file, and the signature was over that program's structs. Any
new field, sentence or page read broke every old file.

| option | verdict |
|---|---|
| Keep each old walk | Every checker ever shipped would have to be audited, with its bugs. Not built. |
| Check the file's vertices one by one, without a walk | It cannot see a vertex that was left out, and is a second checker. Not built. |
| Accept any signed file whose walk lacks pages | An operator could then sign fabricated vertices and withhold the pages. Not built. |
| Separate "intact" from "what the proof gives" | Done. The signature is over bytes. Facts are compared, and sentences are not. An older checker's other facts give `REVISED` and exit 3. |

Anyone can write an old `checker` number, so that number never buys exit 0. It only turns a refusal into today's verdict.

Evidence has no signer. Its checksum stops nobody who means it, and only tells a quiet edit from another version's wording.

A wrong guess: I took key order to be safe to sign, and only undid indentation. Running the reader on rewritten copies of
the test files showed that sorted keys are an ordinary form. The fallback now lays the same JSON out again.

What still breaks an old file is a change to the encoding of a proof or of pages. The test files catch it.

## Evidence that named a part of the walk

`Claim::Unreadable` held a `Look`, so evidence changed with the walk, and an accuser could pick the costliest look:
8,388,608 lookups for an absence. The reader now notes the one call that finds a log malformed, and the claim names that.
`evidence` no longer depends on `look`.

One accusation can still cost the 1,048,576 lookups of one step. A lower cap would let a liar hide in a large step, which a
question doubts but nobody could then prove. So the cap is on the rate. A peer's debt was cut off at 4 s, which let a
one-second accusation take a quarter of the gossip thread. It is now a thousandth, for any piece that proves nothing new.

## The size of the checker

`crates/check` is 7,500 lines, and only 350 of them decide nothing. Moving those to another crate would make a job's pages
and findings public, so that code outside could make up a finding. They have files of their own instead. A search for
repeated code and for unused public functions found nothing to remove. docs/formats.md has a reading order.
