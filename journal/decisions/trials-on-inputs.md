# Trials run on the fleet's inputs, and logs check them

**Problem.** `why` found the causes that no record points to by rerunning the rules on a region's logs. The region had 8 to 128 nodes, so a cause beyond it was missed
(`known_issue_a_change_beyond_a_full_region_is_missed`), and so was one at a node that had never sent anything. 60% of the incident answers had a `LIMIT` line, on 64 nodes and on 300.
A `why` after a withdrawal took 12 to 23 s of the gateway's CPU on 300 nodes.

**Decision.** One evaluator, `rules/src/model`, runs the compiled rules of all nodes for the keys that the asked key reads. `verdict/differences` loads it from the fleet's notes, or from the logs upstream
where the rules have no loop and no stranger can matter (`Slice::may_hear_strangers`). It replaces `Rerun`, and `why-not` uses it too.

All times are from a machine with a load of 100 or more on 32 cores, and a build without LTO. Trust the ratios.

## The evaluator

One prefix on 2,400 nodes and 19,200 link inputs (`measure_one_prefix_on_2400_nodes`; the least of 101 rounds):

| | time |
|---|---|
| Dijkstra over a `BTreeMap` of the same links, in the same process | 2.0 ms |
| 2,400 production engines, from the sketch, on another day: set up; settle | 130 to 190 ms; 60 to 112 ms |
| The model: load; settle | 2.3 ms; 22 ms |
| A withdrawal; rolling it back | 26 to 30 ms; 3 to 4 ms |
| One cut link, with its roll back | 17 µs |
| Going on from a saved state | 0.2 ms |

**Roofline.** Each link carries one offer, which takes two rule evaluations and two inserts. At about 150 ns for those, a prefix would settle in 3 ms. The model takes 1.1 µs an offer on the busy machine.
Its profile is flat: a fifth is B-tree search, and nothing else is over 6%. Comparing a key's first eight bytes as one word gained nothing that could be measured. Rows of words and a register machine, as the engine has, are the next step.

**No hunting.** Under a loop, a key that selects takes a new value only when no better one waits anywhere, and is empty meanwhile if its old value has gone. That is Dijkstra's order for any `prefer`, and sends need no special case.
No router ever falls back on a dead path, so a withdrawal costs about what an announcement does. It is not a schedule that real nodes follow. Where rules have several stable states, it can end in another one than they would;
a trial that does not end as the logs do is then run from the start of the period, and otherwise the answer has a `LIMIT` line.

It is held against the engine on 400 random programs with changes of rules, and on routing stories.

## What each step gained

`lab bench cost`, mean or range for one question. From the fourth row on, they include other work on pages and replays that landed meanwhile.

| step | figure |
|---|---|
| Trials on notes that were still worked out from every log, 64 nodes | `LIMIT` lines 60% → 3%. But the gateway went from 214 to 304 ms, and the proof from 3.4 to 5.6 MB. |
| The same, a withdrawal on 300 nodes | 12 to 23 s → 2.7 to 4.8 s; 37 MB; every answer still had a `LIMIT` line |
| Confirming the trails on pinned trials, and reading only the ends of a hunt | 1.7 to 4.8 s; 27 MB; no `LIMIT` line in 20 questions |
| With notes from the seal, 64 nodes at 2,000 events a second, all verbs | gateway 66 ms, client 50 ms, 1.5 MB |
| Sharing settled fleets, showing only the ways to what trials name, ending the search for leads | gateway 57 ms, client 52 ms, 1.5 MB. Their own gains were not told apart, and are within the noise at this size. |
| Asking for all steps of a way to a cause at once | a cut link: 31 → 24 round trips on 64 nodes, and 25 → 17 on 150 |
| Comparing the old value along with the trails, unless the key was left with none | the most round trips on 64 nodes 24 → 19; no change on 150; 0.3% more bytes |

Under the election and a `count`, on 16 nodes, a cold command is still slower than in 0.3.0. `why` of a lost leader took 86 to 109 ms of CPU, against 72 in 0.3.0 and 104 just before this work.
`why` of a threshold took 39 to 46 ms, against 20 and 30. `effects` of a counted item took 44 to 52 ms, against 23 and 38. Those are one or two runs of five questions, and only the new build lacked LTO for sure.
The model and the trials' own code are 2% of that profile, and the rest was not traced.

## Wrong guesses

- **"Most questions need no trial."** One settled run is always made, because only it shows a message that was not taken. What most questions save is the search through the logs.
- **"A withdrawal ends with no route."** With 5% liars it often ends with a liar's stale offer at every node, 20 hops long. So trials that disagree with the logs are the common case, and their cost matters.
  Each belief that differs is pinned, and the nodes on its path are read in one wave.
- **Rounds of pins make the long tails.** A trace showed one or two. Reading all peers of a pinned liar at once saved no round trip. The waves came from adding a way one record at a time.
- **`Program::sources` lists the inputs of a key.** It goes through a choice to what allows it, so the first trials lacked the choices. The counterfactual judge found that at once.
- **A named change that alone ends the old value is a cause.** Not if it was undone. The fixed seeds passed, and 6,000 fresh questions had 8 such answers.
- **An unsealed node matters only if a trial's value rests on it.** It may have given and dropped an origin since its log ended. What it sent is now read from its peers.
- **One bound on the whole fleet's changes will do.** Then one node with no peer could stop the trials of any `why`, with 4,200 changes to its own link. Now the busiest nodes' net changes count as one,
  and the trials stop only if that or one of its keys makes a difference, or a named cause is at such a node. Keeping each key's last change would not do, since a node can change many keys.

## Left

- What trials cost now is in [a later entry](shortest-paths-in-the-model.md).
- The comparison of the old value and the search for leads still go hop by hop. A `why` beside a liar takes up to 21 round trips on 150 nodes.
- `leads/owed.rs` and `queries/trail/what_if.rs` still evaluate rules on their own.
- An unsealed node that both gave and dropped a filter, or a link, after its log ended leaves no sign in its peers' logs.

## Taken back

[One change](effects-that-end-the-same.patch) left out of `effects` what ends the same without the input, and made a node with unreadable notes a gap only where a trial showed that it could matter.
An old simulator seed then lost a true effect. A review found a cause for that: outside messages were undone as one group. It also found two ways in which the second part dropped a needed gap,
since it tried a hidden node only with other nodes' values. A bystander and a needless gap are the lesser faults, so both stay known issues.

## Hidden nodes, again

The second part is back, in `past/hidden.rs`. A hidden node is now also tried with extreme numbers in its links and origins, and all hidden nodes together. One whose notes cannot be read stays a gap
if a value rests on it, or if the rules have inputs that those trials do not stand for.

A silent, unsealed node beside a lost route must be a gap. `a_silent_node_is_a_gap_whether_or_not_it_has_hidden_a_fallback` has two stories with other causes, in which no peer hears anything from it.
That was the commonest reason for a partial answer on 300 nodes with 50 prefixes: one peer of a dead node had logged no reset that the notes show, and so still counted as hearing it.
Counting such a node as down once most peers have given it up would end those gaps, but would drop a true filter at a node that has only lost some links. It was not built.
On 1,000 nodes, 13 of 90 answers were partial, all at dead nodes, and most were about the death itself.
