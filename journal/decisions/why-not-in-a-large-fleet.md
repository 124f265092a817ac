# A why-not that does not grow with the fleet

**Problem.** After a withdrawal every node lacks the route, and the search followed each absence to every peer. On the recorded fleet of 300 nodes
(`lab bench cost`, 15 liars), such a why-not had 10,800 vertices, read all 300 logs and took 4 to 8 s of the gateway's CPU. A lost selection read
every log again, for its trials. A third of `incident` questions are why-nots.

**Roofline.** One path of four or five hops has about 15 absences. An absence is verified only against the logs of its node's peers, since nothing else
shows that a liar acknowledged an offer and ignored it. Paths pass hubs, so that is about 60 logs on 300 nodes, as for `why`. Any other change in the
fleet has to be ruled out, which takes one lookup in the notes.

## The design

The search through the logs is the same, and still decides every cause, outcome and status. It is only told which messages to follow.

| step | where | needs |
|---|---|---|
| Follow the path by which the tuple came when it last stood, by its values. The other peers' messages are *spare*. | `queries/absence/spare.rs`, `Outset::former` | logs on that path |
| If no other input could be its source, stop. No rule can make up a prefix or a text. | `absences/nominees.rs` | that prefix's notes |
| Otherwise undo each other change in the model, alone and then together, and follow the links that the tuple comes over. | the same | all notes, and the model |
| If the logs lack what the inputs give, or there is still no cure, follow everything as before. | `absences/spare.rs` | the logs of all nodes that lack it |

Trials run on the same `Model` as those of `why`. `absences/runner*` feeds it from the notes in a large fleet. Otherwise it feeds it from the logs, key by key as the
rules ask, since a job has too many inputs to load whole. It replaces `Replica`, with its own settling and emptying.

Fleets of up to 16 nodes follow everything. There the peers of one path are most of the fleet, and the whole picture is cheap.

## Each change's own gain

Gateway CPU in ms, logs and vertices for single questions on 300 nodes. One run each, on a busy machine, with the checks of that hour.

| after | withdrawal, a liar keeps a stale route | withdrawal | cut link | better origin |
|---|---|---|---|---|
| the start | 6,518; 300; 10,826 | 4,239; 300; 6,098 | 5,849; 300; 6,736 | not run |
| following only each node's last sender | 1,084; 288; 1,394 | 258; 162; 55 | 323; 145; 105 | 1,553; 298; 85 |
| following the old path by its values, without values that only passed; trials on the notes | 356; 169; 100 | 223; 162; 52 | 389; 145; 102 | 291; 132; 85 |
| no trail of the change that ended it, nor of what the key holds instead; no trail of a loser that used to win | 75; 69; 13 | 54; 72; 14 | 131; 107; 31 | 252; 87; 39 |

What is left is about 1 ms for each log that a check reads, and the notes.

## Options weighed

- *Run the search itself on the model.* It asks the rules about 17 absences at each node, or 40,000 on 2,400 nodes. Not built.
- *Take every path from the model.* Simpler, but a withdrawal would cost a whole settling, at the gateway and at its client. Worse, the path would depend on nodes that have
  not sealed yet, so a partial answer could verify absences that the complete one lacks. The old path depends on no other node. What the model adds beside such a gap is a lead.
- *Name the model's cures directly.* Resets, messages in flight, exclusions and liars would each have needed their reasons again.
- *Decide by the size of the region that lacks the tuple.* A gap makes a region look small, so the partial and the complete answer would differ in kind.
- *Call an answer complete beside a node that is cut off.* It may have begun to originate the prefix, and its reset is then a cause. So a lost route has a gap there.
  A question about a hop and a cost does not.
- *Delete the rehearsal.* It confirms the old path's cure from findings that are at hand, and so spares the commonest why-nots both the links' notes and the model. It stays.

## Wrong guesses

- The commonest question after a withdrawal was taken to be about a route that has gone. With liars that stall, most nodes keep a stale route, and the question is about a hop and a cost.
- Each node's last lasting sender was followed. In a slow hunt that is a dead path, and each node on it has another.
- The trail of the last change was kept as harmless context. It was four fifths of the vertices. A false step on it is now found by `why`, and no longer by `why-not`.
- With the notes, only the links of the answer's nodes count as inputs. `--gone` took those for all, and looked for cuts among them.

The judge of 200 nodes (`check/tests/lies/cures/fleets.rs`) has its own shortest paths. It found that a link whose cost changed before it was cut counted as never given, in fleets of any size.

## Whole cures by attempts

The planner that rules out bystanders searched sets of edits best first, and built all ways again for each set. It ran out at five or six missing inputs, and had a 256th of the work in loops
through more than four nodes. Now an attempt follows one way, lifts its obstacles in turn, and draws its peers and values from a fixed seed. A trial then pares the result down.

It also checks `unreachable`: an input elsewhere is named only if some cure needs it. Three smaller causes were fixed with it:

- Other values were not tried once two changes together explained the absence, or a choice was awaited that would not help.
- An input that one rule needs and another forbids misled the rehearsal. Such tables now have trials.
- A dropped choice was left out if it was also forbidden.

The judge was changed twice, each time to find more true cures. Its numbers now go one past the story's highest, since nothing could outbid 20. And it tries one remedy for each named cause
before it calls one a bystander, since its random draws missed chains of choices.

| wrong why-nots under random rules | questions | seeds from | finds |
|---|---|---|---|
| before | 3,001 | 9000000 | 33 |
| the first planner by attempts, with the three fixes and the wider numbers | 3,001 | 9000000 | 10 |
| after tuning it on those finds, on fresh seeds | 1,500 | 31000000 | 7 |

**The goal of none is not met.** Four of the last seven were shrunk, and the earlier code had failed on each of those seeds too. Two are about a tuple that is its own cause: no rule could give its path, or
a count is five short. The other two omit changes: behind a value that a condition refuses, and beside a winner whose links cure alone. Those two are fixed since, and are among the examples. The three bystanders were not shrunk.

- The first planner counted neither its own steps nor turns that made no edit, and one test took minutes. A question that has no cure still makes all 400 attempts.
- Seeking a cure for each cause came first, and used up the work before any cure was sought.
- The old path was followed only if the asked node had spare messages. A node with one peer has none, and lost its cause behind a dead origin.

