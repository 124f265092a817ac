# The logs overrule the notes

## The problem

Trials of `why` run the rules on the fleet's noted inputs. False notes were caught by comparing them with their node's records.
A liar writes both, so it can log an input and then ignore it. Eight such stories were staged, and seven missed a cause with no gap.

In six of the eight, no route ever passed the liar. Its log is then, byte for byte, that of a correct node which obeys the input, and the answer
is right for that node. The other two are real misses: correct nodes had logged the route.

To see the whole kind, `lies/notes/ignored_inputs.rs` plays random stories: seven routers, one liar that ignores an input, suppresses a send or
leaves a filter out of its notes, and up to four honest changes. It plays each again without each change. A change must be a cause or a lead if
the value differs without it, unless that value would take a message that the liar never really sent. The liar must be named if the value is not
the one that its notes give.

## What was tried

Mistakes in the 900 stories from seed 1000. Each row includes those above it, except where it says otherwise.

| change | liar not named | cause left out |
|---|---|---|
| Release 0.5.0 | 90 | 17 |
| Where only the model has a send, replay its sender's log and check its notes. The judge also came to accept a `why-not` that shows the liar's filter, which removed 16 of the 90. | 0 | |
| With it: if a lost belief that the model lacks would have won, run the search through the logs. **Dropped.** | 0 | 16 |
| With both: pin each lasting belief of a trail's node, present or absent. **Dropped.** | about 45 | under 10 |
| In place of those two: pin the lasting beliefs that are present, and follow the trail of each lost one that would have won | 1 | 6 |
| Take the beliefs of every node in the answer, and read the logs behind a pinned belief | 1 | 3 |
| Follow only one of the lost beliefs that came from an origin which the trials know to be gone | 1 | 2 |

The search through the logs failed because it follows only the offer that the old value came over. It does not see a backup that a node upstream lost
earlier, and the search for leads stopped as soon as the model was content.

Pinning absent beliefs made the model agree with the logs at once. So nobody looked upstream for the node that had kept the message back.

One miss had nothing to do with notes. Once the asked node's belief was pinned, the trials agreed with the trail, and no log behind that belief was read.

## What it costs

Two lookups of one instant at each node in the answer, in the wave that fetches the notes. More is read only where a belief is off the model.
Hunts are left alone: their trails pass many liars, and their leads come from the trials.

Without the last row, every belief that had passed a liar was followed after a withdrawal. On 300 nodes the median `why` of one then took 420 ms in place of 150. With it, that is 120 to 150 ms.
Leaving all such beliefs out lost a cause (story 1815), and so did leaving out those that pass any needed change (1667).

The first version linked the lost belief straight to the question. The simulator's judge refused that link, and showed that a message which was merely in flight at the
window's start could add a cause. The trail is now followed aside, and only a cause inside the period is added.

## The last stories

| seeds | cause | mended by |
|---|---|---|
| 1021, 1249 | A `why-not` ended at the liar's false absence. No trail leads there, so the search for leads had no start. | The sends that ended its peers' offers are starts. To take them all made one answer on 200 nodes grow from under 300 vertices to 405, with the hunts of a withdrawal that had been undone. So each is followed aside first, and dropped if it passes the liar or its cause no longer stands. |
| 1452 | The asked node's belief was pinned at once, so no trial's value passed the liar. Only the path that the log had was read. | If the notes alone end with another value, the links under it are read before the pins hide them. To read only the nodes on that path did nothing: a message counts as untaken only if its sender's side of its own link has been read. |
| 2165 | The same, where the pinned belief was the liar's own message. Our first fix looked only behind pins that a value rested on, and missed it. | The row above, which replaced that fix. |
| 2131 | The search for leads stopped before it began. In the model the liar's ignored origin won, so the change that really ended the route seemed needless. | Trials do not end that search if their last value rests on a belief that the model has from the start and the logs do not. |

The 1,800 stories from 2000 and 3000 then showed eight mistakes, of which these fixes mended five. One asks for more than is promised, and two are [open](../open-bugs.md).

We had thought the judge too strict in 1452. It was right: a node on the trail believed something else because of the lie.
