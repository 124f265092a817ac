# What hidden nodes and false notes can hide

Trials run on notes. A cause at a correct node is missed if another node's notes are false or lacking, and nothing makes the answer look there.

## False notes

Only a node's log shows that its notes are false, and a question cannot read every log. So it matters which it reads.

| option | cost in a correct fleet | |
|---|---|---|
| The 32 nodes nearest to a filter that seems idle | up to 64 logs after a filter | As before. |
| All nodes that any idle change would have rerouted | most of the fleet, since links always change | Not built. |
| Each node that notes a filter for the key which is no cause | one log for each such filter | Built. An invented filter is then found at any distance, and behind a cut. |
| Both ends of each link for which they note different values | two logs while a cost is being changed; nothing if over 32 nodes differ | Built, for `why-not` too. |

What is left is a lie that leaves no sign in any notes: an omitted origin, or a cost that matches the peer's but is not the liar's own. A lying hub can also pass the limit of 32. That is a
[known issue](../../docs/known-issues.md#answers), with two tests. Reading the logs of nodes that are proven to have `misnoted` would find those, but [changes past answers](notes-in-the-seal.md).

## Values that cannot be guessed

A hidden node is tried with other nodes' inputs and with extreme numbers. That covers all that it could have been given only if a larger number never does better and worse in turn.
Trying the rules' constants too would still miss `100 - Given`. So `Slice::keeps_numbers_in_order` follows the inputs' numbers through the rules, and allows only sums, products, `min`, `max` and a cap on a shortest path.
Under any other rules with a `not`, a hidden node that some peer hears is a gap. That is more gaps than are needed, but only until its peers give it up.

## One dead node made most answers partial

On the recorded cluster of 300 nodes, 60% of 150 answers were partial. All 35 about a withdrawal had a gap at one dead node. It had all its routes from one peer, and so had never offered that peer anything.
That peer had no belief to drop, so it logged no reset, and went on counting as one that hears it. With 10,000 prefixes nearly every node originates some, so this is a matter of fleets with few.

The peer's log does show the silence: it sent messages that were never acknowledged. That alone could be a node that was too busy to log acknowledgements, so another node must also have given the silent one up at about that time.
Neither fact comes from the silent node's log, so the answer stays the same once that is sealed. Going by the other peers alone would drop a true filter at a node that has only lost some links.

That second reset is a note, which is not checked and may be a liar's. So the neighbour's own log is the real ground. A node that is sealed later can also show that it heard the silent one again, which brings the gap back.

The same questions are now 27% partial, and 2 of the 35. Most of the rest have a window that takes in the deaths. Six are why-nots of a lost selection, which still go by noted resets alone.
My first version changed nothing, since I had assumed that an idle session ends with a reset.
