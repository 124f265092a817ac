# One set of plans, run in both directions

A checker calls a node a liar when `evaluate` or `follows` disagrees with its log. Any difference
between those and the engine would convict a correct node. So would an engine whose output depends on
anything but the log, because a witness starts from a snapshot.

## Options

Only the last was built; the others were dropped on reasoning.

| option | why not |
|---|---|
| Keep a count of derivations for each key, and a sorted set for each minimum | The counts are state that the log lacks, so a restart must derive everything again. The checker would need a second implementation of the rules. |
| Have the checker load facts into an engine | It must know which facts to fetch first, and that is the top-down problem again. |
| Mark the keys that a change touches, and evaluate each afresh with the solver that the checker uses | Chosen. The engine holds only live records. Plans differ in join order alone. |

The price is reading all of a key's candidates when its best one goes. At a hub with 600 peers that
came to 694 ns an event, against 615 ns with 8, because a candidate that is worse than the one held
leaves no mark.

The engine first ran the checker's own solver. That cost too much, so it now [compiles the same plans](engine-speed.md)
to run on words, and the solver on bytes serves checkers alone. The two can now differ, and only the
tests below say that they do not.

## Triggers

Sends are coalesced, so several changes may lie behind one. A route that flips and then vanishes in
one tick must be withdrawn because it vanished. A link that drops before its route changes must be
blamed for the withdrawal. So only a change that begins or ends a derivation leaves a mark, and the
engine picks among marks with the predicates that `follows` applies.

`follows` sees the replaced record but not that record's causes. It therefore accepts any trigger
whose key fits the old rule and head. For a route that pins the trigger to the old next hop's advert
or link. Where a head hides a body's variables, a liar has more real events to choose from; replay by
a witness catches that.

## `every`

`done` over 50,000 tasks could compare two counts. But each count would be a record that cites all
that it counted, 1.25 billion citations in all, and why-not could say only that two numbers differ.
`every` logs once, and names each missing partition. To keep it from reading the whole job at each
change, the engine remembers the tasks that were missing, and reads the group again only when none of
those is left. That memory never changes a result.

I thought that `every` made why-not for counts unnecessary. The first run of the election tutorial
showed otherwise: the answer ended at "`2 * Backers > Voters` did not hold". Now the search tries
higher counts against the failed condition and, if one would pass, goes on to what keeps tuples from
being counted. That took the answer from 1 vertex to 26, ending at the rival's bid.

## How we know that they agree

`tests/rules/agreement.rs` makes random programs with joins, negation, counts, `every`, preferences,
choices and messages, and drives them with inputs, resets, reopenings and upgrades. After each step it
compares the engine with `evaluate`, with an engine restored from live records, and with a naive
interpreter that shares no code. 10,000 programs with 387,484 derived events showed no difference
(`INQUEST_RULE_SEEDS=10000`, at 9ea21db); 300 run by default. The random programs use only ints and
nodes; routing is compared with Bellman-Ford separately.

The test passed at its first run, which proves little. So I broke the engine in eight ways, one at a
time, and each made it fail: trusting a mark after a later change, trusting one of several marks,
treating every message as having one derivation, seeding a count from one side of a change, always
blaming the last mark, keeping a stale list by peer, trusting a remembered missing task, and counting
buckets as rows.

When the engine moved to words, its events kept the same digest over the 7 million of the `fleet`
benchmark. Half of the random programs now have ints that no word holds. Other tests compare every
function on words with the same on bytes, and hold engines against their logs while long values are
moved and forgotten. Of 15 deliberate faults in the new code, six passed at first, and each got a test.

The 300 default programs, and 2,000, passed. Program 7,397 did not. A shortcut blamed a change that
bore on a key without asking whether the held tuple fitted its rule's head, which after an upgrade it
may not. A checker would have refused that correct node's trigger. The fault was in the main branch for
44 minutes (fixed in `edbd47c`), so a change to the engine needs the long run before it lands. With the
fix, 60,000 programs with 2.3 million derived events showed no difference.
