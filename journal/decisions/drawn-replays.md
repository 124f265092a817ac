# Who replays a log

## The problem

A node's witnesses are the next three in the roster, and the adversary knows the roster. 120 liars in a row left 117 logs
that no correct node ever replayed. No verdict rests on replay, but it is how a lie is found when nobody asks.

## The draw

Every 128th seal shuffles the fleet by the hash of its header, and each node replays what the next in that order has had
sealed since the draw before. So each span has one more replay, by a node that its owner could not know when it wrote it.

| choice | why |
|---|---|
| The header's hash, and not its `lot` | The lot is the same for each turn of one leader, so it can be known ahead. |
| A shuffle, and not a shift along the roster | A lying leader can try many headers. One small shift would pair a whole row of liars with each other. With a shuffle each liar that it shields costs 20 times more tries. |
| A cycle, and not a draw for each log | Every node gets exactly one span. |
| Notaries hand out the seal | Only they see every height. |
| A scratch store on disk | The fastest log has 2 GB in a span. |
| Spans end at multiples of 262,144 records, and at the head in every eighth draw | Each replay starts from a snapshot, which for a quiet log may be hours back. |

## How many live replays

Four fleets of 28 nodes at 20,000 events a second ran at once, each on 8 cores of a 32-vCPU AMD EPYC virtual machine. They were
measured for 130 s, once draws were under way. One run, of `42f4d04` with the two settings changed. The machine was nearly
full, so all figures for CPU are higher than on a quiet one.

| live replays | drawn | CPU, µs an event | of it replay | sent, MB/s | memory, MB | liars of 120, placed at random, that no correct node replays at once |
|---|---|---|---|---|---|---|
| 3 (`61cdbc7`) | no | 12.3 | 46% | 1.14 | 153 | 0.015, and those never |
| 3 (`42f4d04`) | yes | 13.7 | 50% | 1.34 | 164 | 0.015 |
| **2** | **yes** | 12.1 | 44% | 1.40 | 149 | 0.3 |
| 1 | yes | 11.0 | 37% | 1.47 | 125 | 6 |

The last column is worked out, as 120 × 0.05ⁿ. A live replay costs 1.9 µs. A drawn one costs about 1.5 times that, with its
snapshot and its fetching. Here a node that was drawn for a log that it replays live skipped it, which spared 4 to 11% of the
spans. A large fleet spares none.

Time until a lie is proven was taken on 40 real nodes with 12 neighbours that lie, at three live replays. The three with a
correct witness were listed within 3 s. Of the other nine, six were listed after 130 to 234 s, from the first draw. The other three
had drawn another liar, which is 28% of that fleet. At 5%, 95% are listed within two draws, and 99.75% within three.

## What we chose

Two at first, and then three again; see below. Two pays for the drawn replay, so CPU and memory stay where they were, and the network carries a quarter more. One would
save another 9%, but six liars of 120 would take minutes to be listed, against a target of 10 s, and one witness that restarts
would leave a log unwatched. Neither brings 5 µs within reach: without any replay a node would take about 6.8 in this run.

## Back to three

With two, a lie took 130 s or more to be listed when just the first two witnesses looked away, where release 1 needed any one of
three to be correct. Two judges were relaxed to match, which hid the loss. We looked for a way to have both:

| the third witness replays | why not |
|---|---|
| once one of the first two is a proven liar | One that only looks away can never be proven. |
| unless the others show a digest that takes a replay | They can replay, and say nothing. |
| the blocks that a later draw gives it | It must follow the state through all the others, which is much of the cost, and still misses a third of single lies. |

A correct witness cannot know that it is the only one, so each must replay everything. The price is one more replay, about a sixth of a node's
CPU, of which [a cheaper fingerprint](recording-cost.md#a-second-look) won some back. `1001a00` has the version with two.

## What is left

- A liar that gives its log to nobody is replayed by nobody. The drawn node warns, and counts a missed span.
- A node that is down misses its span, so a span is replayed by a correct node about as often as a node is correct and up.
- A log with a huge state and few changes costs its drawn node a whole snapshot for each 262,144 records.
