# Less work in each verdict

**Method.** `lab bench cost --cold` on 600 written nodes, development build, slowest kind of question first. The runs before and after drew different
questions, so take the figures as rough. Times are the CPU of gateway, client and nodes together.

| kind | what the profile showed | change | before | after |
|---|---|---|---|---|
| Why-not about a hung task | 90% went to asking of the rules, for each key, whether it needs trials. The test of causes also took every node for a possible sender. | The rules are asked once. The test reads only the senders that the notes name. | 6 s, 730 requests | 0.4 s, 100 requests |
| Why-not about an address | Every covering prefix got a search of its own, although nobody gives most of them. | In fleets over 16 nodes, such a prefix is checked at the asked node and left out, unless one change would bring it. | up to 333 vertices, 18 round trips | 15 vertices, 6 round trips |
| A withdrawal | 41% was the rules, run on all of a hub's peers after each offer of the hunt. | A replay amends a key's candidates change by change. | 650 ms | 340 ms |
| A small answer | A cell checks a whole block for the sake of one step. | Cells start only once an answer is large. A saved answer is proved with them from the start, since earlier releases saved their pages. | | |

**Weighed and dropped.** Not testing a job's causes would have been fastest, but the test is what tells a cause from a bystander.

**Wrong guess.** That the hung task was slow because of the logs it read. Those were a tenth of its time.

**Left.** A job's why-not still takes a round trip for each step of its test, about 22. Leads behind a liar are followed a hop at a time.

## `get` of a busy table

8 written nodes at 20,000 events a second, 8,596 routes: 68 s of CPU became 18 s, of which 6 s are the asker's. The same question was asked before and after.

Upstream of the asked node, every link was replayed for all prefixes, since each node rests on all its peers for some of them. That covers any fleet.
Now an account of which less than half is relied on is followed by each relied key, as a `get` of that key would. And where one send was on its way,
all 102,000 later beliefs were traced, in place of those that the table rests on.

The target of 2 s is not met: each route still takes a replay at each hop, and a comparison with each peer there.

## What the whole fleet found

On 2,400 nodes a liar's bit flip turned a planted /28 into a /29 beside it.

- **A wrong why-not.** The /29 seemed to have a cure of one edit, the cost of a link, so the hidden /28 was left out. That cure then failed its test, and
  the answer had nothing else. The prefix that last had the asked value is now always explained.
- **A judge that asked too much.** For a `why` that ends with the /29, it wanted the /28's withdrawal as a lead. With that undone the address has the same
  value, and in no state does it give that value, so it is a [bystander](../../docs/causes.md#why). Such an answer now counts as stopped at a liar, if nobody was given that part of the planted prefix.
