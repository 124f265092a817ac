# Reading one prefix's filters among the whole fleet's

## The problem

On 2,400 nodes that each wrote a filter every 2.5 s, the typical `incident` question took 460 ms, and 28% of the client's CPU went to the fleet's notes. [The run](../runs/sealing-after-faults-on-2400-nodes.md) has the profile.

The notaries' log is in key order, and the key of `deny(peer, prefix)` begins with the peer. So `deny(_, P)` can be in any leaf of that table. Each question decoded, copied, sorted and hashed all of them, for each of its periods.
The standard load has only a few hundred filters, so no benchmark showed it. A real fleet has many.

## Options

| option | |
|---|---|
| **Index each tree once, by the columns that are given** | Chosen. It maps a hash of those columns to leaves, in 8 bytes an entry. Trees never change, so questions share it. The pages of a proof stay the same. |
| Keep each tree decoded, with an index of entries | Over 100 bytes an entry, on machines where the first touch of memory is 8 to 17% of the client's time. |
| Look up `deny(PEER, P)` for each of 2,400 peers | With fewer filters for a peer than a leaf holds, that reads every leaf too. It would only have suited that run, whose filters all named one peer. |
| File inputs with their node columns last | The only way to make the proof small. Notaries would have to know the tables' columns under each version of the rules, and they read no rules today. Not built. |

## The gain

`notes::scale::measure_the_notes_beside_200000_filters`, at `opt-level=1`, one run each on a busy machine. It is the CPU time to read the notes of one prefix or address.

| ms | before | after |
|---|---|---|
| The first question | 92 | 25 |
| Another prefix, or an address | 100, 97 | 0.8, 1.0 |
| Four minutes back, in another segment | 51 | 12 |

## What is left

The proof still has every leaf of the table: 2.6 MB for 200,000 filters, which an asker fetches once and each saved answer holds.
To find out that it has them all costs a warm asker 6 to 9 ms a question at that size, and its notary 4 to 5.
