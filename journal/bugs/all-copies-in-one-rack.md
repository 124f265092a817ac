# Writes were confirmed with every copy in one rack

**How it showed.** An independent test of the core ran two racks, and stopped one node of the smaller. A write was confirmed with all four copies in the larger, and was lost with it. `status` showed nothing.

**Cause.** Only the first three in a line were spread. An owner counted any three copies, and so did the keepers of a gone owner, the deletion of a surplus copy, `status` and the metrics.

**Fix.** One rule (`roster/src/duties/spread.rs`) chooses three keepers from those that are able, and all of these use it. An owner counts at most two witnesses of its own rack,
so the usual search for a spare goes on until it has one outside. It offers no head for sealing that no such witness holds.

It does without only if every node outside has been asked in vain and a seal was made since, or after 30 s. It then asks 13 of them a second, and takes the first that is back.

| option | verdict |
|---|---|
| Put more nodes of other racks early in the line | Peers on 0.4.0 and saved evidence go by the line. And three of one rack would still count if they answered first. |
| Never confirm without a copy outside | A side with a quorum must go on confirming, and a small rack of liars could stop all writes. |
| Leave out the copy of an owner that is only down | With two hosts, each outage of 20 s would move a whole log. |
| Tell from the seal that the other rack is down | A node that runs may be full, or out of this owner's reach. |

At first, nodes outside that answered and stored nothing used up the five keepers that a log may have, and all writes stopped. They no longer count once the owner does without them.

**Tests.** `crates/proto/tests/copies/racks.rs`.

**Cost.** With two racks, a write waits for the witness in the other even if a spare is quicker. When a whole rack fails, one write waits about 2 s longer than for one witness.
A spare that has the only copy outside fetches the whole log after 30 s, in place of 5 minutes.
