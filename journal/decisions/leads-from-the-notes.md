# Leads from the notes, and no pinned trials for a dead value

## The problem

On 2,400 nodes a withdrawal's `why` took 15 to 512 round trips, and that set the p99. The floor is about six: the root, the trail, the peers, and two for disputes.

We printed each finding that a try at the verdict lacked, with its caller, for 360 questions on 200, 300 and 1,000 nodes. We also ran the search again on saved answers from 2,400 nodes. Three things went one step for each round trip.

| what | why | worst |
|---|---|---|
| Trials with pinned messages | The asked node ended with a dead route, which the notes do not give. So its beliefs were pinned, and their senders read. Those held dead routes too, and so on. Each hop also scanned a log for its notes. | 39 trips on 300 nodes, 277 on 2,400 |
| The search for leads | Each step on the way to a lead was a vertex, so all its node's peers were read. Each further liar took a dispute, its senders, their news and a new trail. | 168 trips and 1,733 vertices on 200 nodes |
| A reset inside a burst | While a sender's log was on its way, every receive from it counted as in doubt, and had its batch and session looked up. | 8,400 needless lookups on 40 nodes |

Trials on the notes already decided when the search for leads could stop. So the search only walked to changes that the asker knew.

## The decision

Steps 1 to 3 dropped a check, and were [undone](#a-promise-that-it-narrowed). The logs are searched for leads in a fleet of any size, and the notes only add to that.

1. *In a fleet of over 16 nodes, leads came straight from those trials.* Each took one lookup, which showed that the log has the noted change.
2. **If the trials do not account for the asked node, they run for the same key at the liar.** That adds leads. *It also ended the search if the liar's values took the model's way.*
3. *A trail that could only give a lead was traced, and not shown.* Each record had to follow from what it cites, and each receive to match its send.
4. **A dead value counts as no value.** If correct nodes would have had none, the causes are what took theirs away. The dead value must name a node with such a change, and no node whose withdrawal seems to do nothing.
   Otherwise false notes may hide the way that it came, and the logs are read as before. They also are for a cause that neither value has passed,
   for a change that would have ended the old value by itself, and for one that may have altered the dead value.
5. **An account whose sender has yet to reply asks only about its ends and its resets.** A dispute asks for the sender's last word and the receiver's batch in one wave.

## What each step gained

`lab bench cost --cold`, `why` about routes, in the development build. No question lost its cause or its lead. CPU was measured on a busy machine, and other work on trials landed before the last row.

| | 200 nodes, 65 questions: mean and most trips | 300 nodes, 69 questions | logs | asker's CPU, ms |
|---|---|---|---|---|
| Before | 13.6, 89 | 10.4, 39 | 108; 128 | 616; 385 |
| Steps 1 to 4, in their first form | most 17 | 8.9, 21 | 122 on 300 nodes | 262 on 300 nodes |
| Step 4 for each prefix of an address, the dispute in one wave, and a trace prefetched from the root's reply | 8.0, 19 | 8.3, 14 | 97; 126 | 202; 191 |

Steps 1 to 3 account for the gain on 200 nodes, where a liar is a hub, and step 4 for that on 300. They were not timed apart.
Step 5 took a window of 400 changes on 40 real nodes, a third of them paused for 20 s, from 57 trips to 9.
The saved answers of 277, 223 and 27 trips took 9, 7 and 6 tries offline, where each lookup that the search asks for costs a try.

## What it costs

A lead that only the trials find has no trail, so the screen does not say who told the liar.
An answer beside a liar runs one more set of trials. If all trails of a dead value are broken, its withdrawal is a lead, where a comparison could sometimes verify it.

## A promise that it narrowed

0.5.0 checked each lead's trail in full. With steps 1 to 3, a liar went unnamed if it was on the way to a lead from the notes, or on a traced trail with records that follow from what they cite.
That narrowed P15. No test noticed, because the judges ask for the lead and not for the liars on its way.

| option | why not |
|---|---|
| Replay the traced steps in one wave | It does not show the false step or search behind it, and does nothing for leads from the notes. |
| Check only the way that the notes give | A liar draws the news off that way, which is where 0.5.0 would have met it. |
| End the search once each lead from the notes has one trail | A lead has several. In one answer, a second liar was only on a later one. |
| Follow only the first news at each liar, until that fails | It saved 0.2 of 13.9 trips. |
| **The search of 0.5.0, in any fleet** | Chosen. It follows the same trails, and so names the same liars. |

`lab bench cost --cold --rate 10 --window-s 30`, 67 `why`s on each fleet, with steps 1 to 3 and without. Each figure is a mean and a maximum. CPU was not compared, since the machine was saturated.

| nodes, seed | answers | trips | logs | proof, MB |
|---|---|---|---|---|
| 200, 1 | all | 6.8, 16; 7.3, 16 | 79, 151; 83, 177 | 0.87, 2.2; 0.93, 2.2 |
| 300, 2 | all | 7.5, 14; 7.7, 13 | 99, 183; 100, 183 | 1.41, 5.1; 1.42, 5.1 |
| 200, 3, where a hub lies | all | 8.0, 19; 10.9, 45 | 82, 187; 89, 192 | 1.34, 6.9; 1.55, 6.9 |
| | the 27 with no verified cause | 8.7, 17; 13.9, 45 | 121, 187; 131, 192 | 1.87, 3.6; 2.18, 4.6 |

On the last fleet, 7 of 100 answers name a liar again. Three fleets of 48 nodes with nine liars each were recorded by 0.5.0, and both builds were asked the same 600 questions.
No answer lacked a liar, a cause or a lead that 0.5.0 had. That is weak evidence: with steps 1 to 3, none of them lacked a liar either, and three lacked a lead. `lead_trails.rs` stages the liars.

A review found that the trials at a liar still ran before the search had ended. Their lead kept it from the wider look at that liar's news, so they now come last.

| tried to win the trips back, on the last fleet | mean and most trips of those 27 |
|---|---|
| Nothing | 13.9, 45 |
| Guess a liar's senders from its replay, and ask for their news in the same wave | 13.9, 45. Dropped. |
| Ask for all wider looks in one wave, and run the trials at a liar last. They were not measured apart. | 13.1, 32 |

The rest is depth: each liar on the way takes a wave for its senders' news, two or three for the trails, one for their peers and one or two for the dispute.

## A change that decides between dead routes

A `why` omitted a link's change that had turned a node from one dead route to another. The notes give neither route, so the change seemed to do nothing. Small fleets had that too.
The trials now take from the logs the beliefs of each node that has a lasting change, if it lies on the path of an offer to a node in the answer.

The stories of `dead_routes.rs` were played on 8 and on 17 nodes. About a twentieth of the batches of ten were left out, since one of their stories never settles.

| option | stories with an omission, of about 580 and 540 fresh ones |
|---|---|
| Before | 7, 10 |
| **Read the changed nodes on those paths** | 2, 0. In both, the change acts through what a liar would have said, so the judge now leaves such stories out. |
| Read every changed node | The same |
| Also search in full whenever the trials do not end with the dead route | The same, and 7.5 trips for 7.1 on 100 nodes with 12 liars |

It took no further trip or log on that fleet, and 1% more bytes. A wrong guess was that only the shortcut for dead values was at fault: to search in full changed nothing.

## Three wrong answers

| answer | cause | mended by |
|---|---|---|
| A cost rose inside a long burst behind two liars, and was no lead. | The search follows only the first and last news. | Step 2. The seed draws other questions now, so the test is staged. |
| `ignored_inputs` 3368, and `leads` 5090 | A false step among the new value's conditions is on no trail, so no search began. | Beside any liar, the trials' changes are leads if they end on the value's way. |
| `ignored_inputs` 2777 | A liar's ignored origin won in the model, so the loss of a backup seemed to do nothing. | The trials also run in a fleet without the proven liars. |

## Wrong guesses

- **"Pin the lasting beliefs in these trials too, since logs overrule notes."** A liar's stale offer lasts, so the trials then never lost the route. They now only give way to the logs if there is such a belief.
- **"A cause is a verified input on a trail."** Until the links are checked, that includes one behind a false step. It was then left out of the leads, in 21 answers of 120.
- **"A lost route needs no comparison."** Beside a broken trail, a comparison can still verify another cause. One answer fell from three causes to leads.
- **"Only what takes the value away is a cause."** A trial on real nodes found two more kinds. A cost rise on the standing part of a dead route alters it. A filter that would have ended the route by itself is a cause beside the withdrawal.
  Both now send the question to the full search. To tell whether a change near a dead route matters, the trials run once more with the keeper's offers pinned.
- **"A dead value is always off the notes, so that need not stop the trials."** Only beliefs at the period's start count for that. Where those differ, the notes now add and drop no cause.
- **"Prefetch every trace from the asker."** Most later traces have their pages at hand, and a log that is out on a guess holds up the walk.

## Tried and dropped

Both are in [one patch](further-guesses.patch). Figures are mean trips for 29 and 14 withdrawals on 300 and 1,000 nodes.

| option | trips |
|---|---|
| Neither | 8.9; 9.0 |
| A reply to a guess names further paths, which are prefetched once the walk goes there | 9.7; 9.7 |
| That, and a try at the verdict before all confirmations | 9.9; 9.7 |

## What is left

- **CPU and bytes.** A withdrawal on 1,000 nodes reads about 225 logs and 4.5 MB. A third of the lookups' time confirms peers, five times each, a quarter replays the senders behind a fold, and a sixth replays steps. The promises need all three.
- **Short hunts are not folded.** In an overloaded fleet a dead route can follow eight changes or fewer. Its last trail then has up to 18 nodes, with all their peers.
- **A churned prefix beside resets** still takes up to 45 trips. The comparison key by key goes hop by hop, and each trail that is added moves the trials' period, which reads lagging nodes' notes again.
- **A dead route that stands on a node which is cut off** has no dead end, so it gets the pinned trials. Each node that they read adds its other dead offers, and each of those takes a wave: 13 of 27 tries in a saved answer of 73 trips on 2,400 nodes.
  Live answers of that run have the same tail, with a few lookups in each wave.
- **Causes that trials add** take a wave for their links, one for their way, one for its peers and one for disputes: up to 19 trips in all.
