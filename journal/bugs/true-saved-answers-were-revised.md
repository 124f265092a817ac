# True answers that 0.4.0 saved were `REVISED`

**Found by** an independent test of the fixes to causes. A job with a retry, observed tables, an address and a link's cost each gave a true file that no longer passed.

**Cause.** `check` repeats the search and demanded the same JSON. So any change to a search broke old files in two ways: it drew the graph otherwise, or it read a page that the proof lacks.
Each new read had to be marked by hand, and six were not.

To count them, 0.4.0 saved about 5,500 answers: for the checker's own tests, for random rules in small and large fleets, and on real processes. Today's checker also answered each from the whole logs.
About 100 files failed although their conclusions were the same. Half of those lacked pages, above all why-nots about an address.

| option | why not |
|---|---|
| Keep the checker of 0.4.0 beside the new one | It alone can tell a page that was never read from a withheld one. But that is 42,000 more lines for each release, and it passes every wrong answer, so all of the rest would still be needed. |
| Keep each old path behind a switch | The same, scattered, and every fix would have to keep its bug. |
| Let every search end where the pages do | Built, and [taken out again](an-edited-older-answer-passed.md). A saver could withhold a trial's page, and so pick the causes. |
| Check only the file's vertices | It would pass any true record as the root cause. |
| **Compare conclusions, prove the rest, and mark each read that 0.4.0 never made** | Chosen. |

**Fix.** `saved/redrawn.rs` demands the same conclusions. `verdict/older.rs` adds the file's other vertices to the graph, where they pass the same checks as any, and takes an edge only if a record cites it or the rules read it.
A vertex that only today's search shows may lack the pages of its checks. All else that is new needs `since_checker`. Trials choose what to read as they go, so theirs cannot be marked.

**What cannot be had.** "Every true file passes" and "no wrong file passes" conflict where the mistake is on a page that 0.4.0 never read. A why-not about an address that omits a filter at another node has a proof of the same shape as a true one.
Both passed at first. Since exit 0 must be true, both are now refused, and so is an observed `--gone` that lacks a page. The true ones are in the test's known issue.
Where a check was already marked, as for liars, holds and idle effects, a wrong file still passes with the `CHECKS` line: a few dozen of the 5,500. Those that are wrong on their own pages stay `REVISED`: the tester's `effects` of the retried job is one, since it shows standing tuples as ended.
Besides those, about 25 true files still fail, nearly all why-nots about choices whose trials now read more.

**Test.** `lies/older.rs` has about 210 of those files, and forgeries under an older label. They include the tester's, which failed before the fix.

All files were checked again after a further round of changes to every search. Eight true ones had begun to fail. Two met new lookups for observed tables, which have no search of their own and still need a mark.
Four met a needless read that spoiled a trial, and two had an unverified vertex that the file's drawing linked. Those are mended, and four of them are in the test.

**Cost.** None for live questions or new files.

## Looked at beside it

- Former notaries: [no offline check can do better](open-former-notaries.md). Simulator seed 5100000022 holds, and a real asker drops such a seal before it asks (`seals.rs`).
- A dispute about a message whose signature has expired turns a complete answer into a partial one. Never to use a signature from before the lookback would keep the answer the same, and lose the liar from the start.
  A snapshot could carry the batch of each standing belief, but not that of a withdrawal which its node has ignored. It stays a known issue, now with a test.
  No asker can mend it. In one run the receiver ignores a withdrawal, and in another the sender logs it and leaves it out of its batch. While the batch is kept, the answers must name different nodes.
  Once it has expired, both runs leave the same snapshots and later blocks, but for hashes. Only evidence that a witness made in time tells them apart, and an asker uses that where it exists.

**Narrowed.** A second independent test passed a file with an invented `behind`, and one with a bystander below an absence. Such an edge must now be today's too.
That refuses 3 more of the 209 stored files, which joined the expected failure. A `why-late` or a choice may still lack edges.
