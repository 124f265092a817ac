# Trials that cost a path, and not a fleet

**Problem.** On 2,400 nodes the model took 22 ms to settle one prefix. A question needs several such floods and 40 to 4,000 trials, and each try at the verdict ran them all again.
Trials were 38% of a gateway's CPU on 300 nodes. One `why` on 64 nodes took 19 s.

**Roofline.** A trial wants one node's value. That is two rule evaluations for each of about five hops: 3 µs. A whole state is two for each node: about 1 ms.

**Decision.** `rules/src/model/paths` recognises rules by their shape: one derived key, passed on in one message, that gets strictly worse at each hop by its own `prefer`.
Those have one settled state, whatever else they test. So messages need not be stored, results can be shared by a fingerprint of the inputs, and a search can head for the asked node.
The real rules still make every value. The same rules without the message give each link's least length. All other rules run as before, and a seeded test holds the two evaluators against each other on nine programs.

| option | why, or why not |
|---|---|
| Rows of words in the old evaluator | Perhaps a factor of two. Not built. |
| Remember states by the calls that led to them | Each question pins other messages, so they would share nothing. Not built. |
| Distances alone, with values worked out when read | A hub on a liar's stale path turns down 64 offers one by one, and each reroutes the fleet. Dropped on paper. |
| **Dijkstra with real values, and A\* for one node** | Chosen. |

## What each step gained

`lab bench cost` on 1,000 nodes, without LTO, on 32 cores with a load of 150 to 300. Parts are timed by the wall clock, so trust the counts and ratios.

| step | figure |
|---|---|
| The search in place of following each message | the `why` on 64 nodes: 19 → 6 s at the gateway, 1.9 → 1.1 s at the client |
| A\*, and outcomes kept between tries | `why` after a cut: weighing 258 → 44 ms over eight tries, and 42 → 25 ms for one. With other work of that hour, the `why` on 64 nodes took 0.27 s. |
| One topology for all prefixes, made from the last by its differences | 7 to 20 ms once in a process, and then 0.3 to 0.6 ms for a new period |
| `deny(_, P)` no longer counts as a whole table | The links' notes had been picked again for each prefix, and a lost selection read 14 to 39 logs for filters that the peer did not return. |
| `why-not` compares only the nodes that it reads | listing all changes had taken 48 ms a question after a withdrawal; it is no longer called |
| Bases near large sets of changes, and one trial for sets that leave the same inputs | the worst `why` after a filter: 1,515 → 226 ms in the model. Equal sets were only 4 to 10% of its trials. |
| Mending all values once A\* has passed much of the fleet four times | a `why` at a hub beside a liar: 1,236 → 221 ms in the model |
| Bounds on what each change could alter | 4,299 → 553 and 3,360 → 558 trials, with the same digests in 150 questions |
| Asking for the notes while trails are followed | 693 → 689 round trips in 150 questions. It is meant for a fleet in which some node's notes must be read from its log, and was not measured in one. |

## Wrong guesses

- **Ties in A\*.** All nodes of a shortest path have the same estimate, so a node could choose before its sender had. The comparison with the old evaluator found that at its second seed.
- **"The 4,000 trials are the subsets of twelve flaps."** Two changes were built on that guess. Printing the counts showed 109 rivals, each tried with 20 sets.
- **Pins always settle.** Two stale offers can each end the other for ever, which cost one `why-not` 0.7 s. A pin that flips twelve times is now released.

## Left

A trial takes about 80 µs on that machine, far above the roofline. Over half is working out the links of the edited nodes again, and copying them.

- **Rounds of pins are the tail.** A `why` past liars can take 26 rounds, each of which reads a few logs, and each try repeats all earlier rounds: 18 s at the gateway, 1.4 s at the client
  (1,000 nodes). Each round also pins and releases every belief that has been read. Pin only those that differ, keep each round's upholders between tries, and read all of a liar's peers at once.
- Bounds serve only the test for bystanders. Single changes, and the trials of a dead hub (up to 2,000), could use them too.
- A cold client still unpacks every node's notes and builds the topology. A proof of only the part within the bounds would need a sealed index of the links.
- The election and `count` were not timed again. They do not have this shape.
