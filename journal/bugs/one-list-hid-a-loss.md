# One notary's empty list hid an admitted loss

**How it showed.** An independent tester of [the earlier fix](slow-notaries-hid-a-loss.md) found three cases.

| case | cause | fix |
|---|---|---|
| The only running notary had been down since a restore, and `get` was complete without a confirmed write. | One notary's list stood for the fleet. A gateway also forgot evidence that it had been offered. | One list counts only if it is the node's own. Evidence that was missed stays a gap until enough notaries list again. |
| The same, in the first 0.1 s of three notaries on new disks. | They gave a list before any peer had offered them evidence. | Losses are offered when a peer connects, and the list waits as reads of logs do. |
| With one notary up and six frozen, one question in seven about the sealed past exited 1. | The asker chose six notaries of seven, and refused if none replied. | It then asks all of them, the nodes and their witnesses. What stays unknown is a gap with `retry`. |

A gap wherever fewer than three notaries reply would have ended complete answers on the small side of every partition. So witnesses now keep the losses of their logs, and one of them is enough
beside a second list. The proof names the nodes whose losses were unknown, so `check` and `--gateway` work out the same gap. A proof without any has the same bytes as before.

**Tests.** `crates/inquest/tests/deploy/admissions.rs`, and `query/src/walking/lies/slow_tests.rs`. There, the test that expected a refusal now expects unknown losses.

**Cost.** A witness that is the only notary in reach, with the node and its other witnesses away, gives a partial answer. That is just what a lone liar would look like. While fewer than three notaries
reply, a question can wait 6 s twice. A node that keeps a loss sends three or so more small offers every 4 s.

**What stays.** While fewer than three notaries reply, a lying node that alone is in reach can hide its own loss. So can a witness and a notary that both lie or have not heard of it.
A node counts as caught up by time, so one whose peers all connect later than 1.5 s after its start gives its list too soon.
