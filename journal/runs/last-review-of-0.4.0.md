# The last review of 0.4.0

An independent reading of the changes since de7ebfcc, which is also the baseline. It follows [an earlier review](review-before-0.4.0.md).

## What was found

| where | what | outcome |
|---|---|---|
| `roster upgrade` | A node learns a block's format as it closes the block. With [narrow trees](../decisions/thin-proofs.md), its first block under format 3 had leaves at two depths once it passed about 2,300 records. Witnesses would have proven each busy, correct node `malformed`. | Fixed, with a test. Earlier tests changed the format only in small blocks. |
| `why`, a burst that is cut | Flaps before the window counted toward the 256 changes that are checked. After 320 of them, a false offer among the window's 21 changes went unnamed. | Fixed, with a test. |

## Answers, before and after

The later build was 2b96103c. We asked 1,200 questions about recorded incidents on 64, 200, 300 and 1,000 nodes, from a new seed.

| what | answers |
|---|---|
| Wrong by the judge, before or after | 0 |
| Verify a vertex that the baseline doubted | 0 |
| Differ in leads, outcome or completeness | 0 |
| Lose one or two resets as root causes, and keep their other cause | 93 |
| Name one liar in place of two | 9 |

The last two rows are the stated price of [folding later bursts into a hunt](../decisions/bursts-that-never-end.md).

Three runs used real processes:

| run | result |
|---|---|
| Two nodes of 0.3.0 and three new ones, asked by both commands | Complete answers, which each command saved and checked |
| The move to format 3 on five nodes, at about 3,500 records a block, with the fix | No fault, and a clean audit |
| 72 answers that 0.3.0 saved under load | The baseline confirms 20, and says `REVISED` for the rest. A later build revised four more `effects`, and in the two that we traced it drops edges from values that were replaced within a tick. No `why` that had a trail is confirmed, and one about a flapping prefix has no verified vertex. |

## Checks that are weaker

| change | what an answer no longer shows |
|---|---|
| A flapping burst is cut at the window | A lie before the window, or in the middle of over 256 changes. Only bursts older than a minute were treated so. |
| Later bursts are folded into their hunt | A liar that only their trails met |
| Ticks in a header | A sender that signs early and writes a false tick, if none of those records is read. It could already escape by misdating one chunk. |
| A suspect's records are searched from its oldest noted reset | An older reset that its notes leave out. It could already escape by noting none. |
| The search for leads ends at logs that nobody serves | Leads that the trials do not need, and the lies on their trails. The answer is partial. |

## Read, with nothing found

| change | why it holds |
|---|---|
| A tail above a hole gives way | It must be unsealed in a fresh seal, and is kept aside. A damaged block counts as a hole too. |
| Unpacked keys | They are found by all their bytes. The equation is that of ZIP 215, and the weights of a batch cover every input. |
| Fingerprints of records | The words cover every field, and the keys stay secret. |
| A notary's uptime | The note counts only within one boot, and is saved again as the clock slews. |
| Linked parcels | The reader computes every hash, and a page grows its parent only once. Evidence, and replies to other releases, keep the old form. |
| Proofs in parts | An early finding is taken over only under the same seal, rosters and window. |
| Held ranges of notes | They only leave pages out, and never the one that is lacked. |
| Trials of far links | The bound takes the link as free, and only one link may differ from an end of the period. |
| Tries that go ahead | Such a try never gives the verdict. Results that rounds share are named by their notes and trials. |

## Tests and judges that changed

| test | as strict? |
|---|---|
| `tools/history`, gaps after a recovery | Weaker, only in runs that call `recover`. The gap must be permanent, and in a doubt of a restored node that was down. Tests hold each bound. |
| `tools/history`, saved files | Weaker. In such a run any file may be `doubted`, whatever time it is about. |
| The simulator's rolled-back writes | As strict. It owes the last write by order. |
| The simulator's messages in flight | The excuse now covers liars too, but needs the wire's proof of a lost tail. |
| The simulator's calm | Stricter. No correct node may be overdue, and windows reach the horizon. |
| The simulator's altered receives | As strict. |
| The simulator's signatures | One memory serves all its nodes, so a fault in it would be shared. |
| The simulator's last ten seeds | Stricter. Each must now pass. |
| Random rules, `why-not` with no cause | Stricter. It takes a proof, where a fruitless search did. |
| Random rules, bystanders of `why-not` | It accepts more, but only with a minimal cure that the model has worked out. |
| Random rules, `effects` | One excuse is gone, and one is new. A rerun without a racing change must show the effect. |
| Random rules, `why-late` | Slightly weaker. A hold that breaks within a tick need only be counted from there. |
| A false gateway | As strict. It hangs up on requests for parts. |
| Slots for large questions, and the pinned bytes of format 3 | They pin the new values. Those of released formats are untouched. |

## What stays open

- No test has a false gateway that sends parts over HTTP, or parts under another seal than its reply.
- With `--save`, a client unpacks the pages of all parts once more, and only their 1 GiB bounds that work.
- The `LIMIT` line that ends a search for leads in an outage has no test.
