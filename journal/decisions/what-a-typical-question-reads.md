# What a typical question reads

## Problem

On 2,400 nodes [a typical question](../runs/where-the-time-goes.md) read 184 logs in 6 round trips, and cost the nodes 300 ms. Few of its lookups repeat between questions. Saved answers had 3.6 MB at the median.

## Where it goes

`lab bench cost` on 300 nodes at 1,500 events a second, seed 58001, 60 questions with a shared cache. [This patch](an-acknowledgement-that-never-came.patch) gives each page that is sent to its task. A mean question was sent 2,015 pages.

| task | pages | bytes before packing | of which |
|---|---|---|---|
| Senders' accounts | 40% | 32% | Two thirds were the first visit to that time in that log. At the full rate a cold one takes 50 pages: 23 branches, 12 forks, 4 headers and 3 directories. |
| Replays on the trail | 24% | 27% | Over two fifths are each peer's commitment at each end of a span, and a quarter the step before each receive. |
| Replays behind a fold | 9% | 18% | Over two fifths are the step before each receive. These are now the largest replies. |
| Traces of dead paths | 6% | 7% | |
| The longer prefixes of an address | 3% | 2% | 11% on 24 nodes at the full rate |

No call has over 11%, and each serves a check. A node's profile is as flat: opening bundles takes 30%, and no function over 8%.
**So the median's logs and pages did not fall, and neither did the nodes' CPU.** That takes another format, or fewer checks.

## Waves

We listed each wave of 40 cold questions with its tasks, and found four that a guess could save. None changes what the verdict asks for.

| wave | why it was late | now |
|---|---|---|
| The peers of a node that died just before the window | Trials gave up on their notes while another finding was wanted. | Asked with the confirmations |
| A confirmation from a dead peer | It was a guess that no verdict needs, and was held back until after the others. | Not asked |
| Confirmations that the early try had not come to | They waited for that try's wave. | Sent with it |
| A `why-not`'s former beliefs | Only the try after the confirmations asked for them. | A `why-not` gets an early try too. It gains nothing for an address, whose try stops at the longer prefixes. |

They were measured together, on the same 60 questions with `--cold`. Every digest is the same. The build before was a branch from `1b7cdd09`, with other work on leads.

| round trips | questions | before | after |
|---|---|---|---|
| All | 60 | 5.82 | 5.53 |
| After a better origin | 6 | 5.3 | 4.3 |
| After a cut link | 4 | 7.0 | 6.0 |
| `why-not` after a withdrawal | 9 | 5.0 | 4.6 |
| `why` after a withdrawal | 10 | 8.4 | 8.4 |

The cost is one more try at the verdict for a routing `why-not`, which was not timed.

## Saved answers

A finding from another question brings every page that was read beside it. So one proof had 1.5 MB cold and 3.1 MB behind a warm cache.
Saving now reaches the verdict once more with no guesses, and keeps the pages that it read. It then checks the rest, and saves the whole proof unless that gives the same answer. So saving takes two more checks.

| saved KB: mean, median, most | before | after |
|---|---|---|
| 62 nodes at 8,000 events a second, 40 questions, shared cache | 1,591; 1,019; 4,749 | 1,223; 1,012; 4,543 |
| The same, cold | 1,329; 1,019; 4,567 | 1,223; 1,012; 4,543 |
| 300 nodes, 60 questions, shared cache | 1,290; 1,218; 4,145 | 1,258; 1,114; 4,080 |

A file's size no longer depends on the cache. That alone will not bring 3.6 MB down to 1.5.

## Not built

| option | why |
|---|---|
| Accounts about the window, or about aligned spans, so that questions share them | The asker's cached pages already spare the request for a nearby time. What a second visit lacks is mostly one link's acknowledgements, which no other trail needs. A wider account would read more in a hunt. |
| No account from a peer whose offer could not have won | [It lets lies go unnamed.](one-question-for-each-account.md#taken-back-only-the-signatures-that-decide-something) |
| Holding a receive against its batch's record, and not against the step before it | It would save most of those pages in a hunt, by estimate. It misses a made-up receive that takes the place of another in the batch. |
| Batches of 512 messages in place of 2,048 | A dispute reads a whole batch. On 24 nodes at the full rate with six liars, those were the two largest replies, at 264 and 225 KB. They took no longer than a hub's replay, and a burst would need four times the signatures. |
