# News that a liar hid between its false steps

**How it showed.** `lab bench incident` on 300 nodes judged three answers wrong in twelve runs: a liar was on the trail, correct logs
reached the planted cause, and it was no lead. Only one answer was kept. Such an answer counts as an infinite wait, so it sets the p99.

**Method.** `lies/leads.rs` plays the benchmark's incidents on nine staged routers, with one liar of four kinds and links that reset
before and after, and judges as the benchmark does. It failed 24 of its first 200 stories.

| shape | cause | fix |
|---|---|---|
| A `why-not` with the outcome `happened` | The tuple's trail is true, since it came long ago. Only a state upstream is false, and leads were sought only behind false *steps*. `why` had a search for that, and `why-not` had none. | Each false state under the tuple starts the search that `--gone` already had. |
| A stale send, repeated on a new session | The search went back until the rules gave what the receiver had had. After a reset that is nothing, which is also what the rules give now, so it ended at once. | It goes on to when the rules last gave a value. |
| A window with several bursts | Only the first and the last change of the liar's rightful value were followed. The kept answer had an announcement first, the planted cost rise in the middle, and a reset last. | The search covers the window, and follows each burst that was not undone, up to the latest eight. |

The last two shapes were found by reading. The sweep's failures were all of the first.

**Weighed and dropped.** Taking leads from trials on the notes needs no logs, but no step from such a lead is checked, and a liar's false
cost makes those trials end unlike the asked node.

**Wrong guess.** "Whenever the rules give what the receiver had, go further back." A withdrawal out of nothing then got the announcement as its lead.

**The judge can be too strict.** A liar that offers a prefix at no cost draws its own upstream peer onto its path. That peer then offers it
nothing, so a change that the oracle routes through the liar never reaches it. The staged judge leaves such stories out.

**`sim` 47000000816** was another bug. A withdrawal that is taken from the notes beside a gap did not say which vertex it lies behind. It now names the gap's.
