# Holding the load to the asked rate

Every figure for recording is a cost divided by events, at a stated rate. So `--rate 20000` has to mean that the fleet
records that much. But a node can only give inputs, and one withdrawal makes every node record: how much depends on the
topology, on how long the prefix is chased round, and on how much a tick coalesces.

## Options

| option | outcome |
|---|---|
| A fixed guess of 80 events a node for each drawn prefix | Measured below. Off by up to 58%. |
| Each node adjusts its own churn to its own count | Not built. A node's count comes almost wholly from other nodes' churn, and a hub always records more than the mean, so hubs would fall silent and leaves would run away. |
| The benchmark adjusts the fleet | Not built. `lab up --rate` has no process left behind to do it. |
| Tallies go up a tree of fan-out 50, and the root integrates the error into one pace | Chosen. It costs a node one small call every 500 ms. |

The fixed guess is the same code with `GAIN` set to 0 in `crates/lab/src/load/pace.rs`. Asked for 1,000 events a node a
second, and measured by `lab bench record` over 30 s, 45 s after the start (seed 1, one run each, development builds):

| topology | fixed guess | paced |
|---|---|---|
| scale-free, 8 nodes | 598 | 1,013 |
| Abilene, 11 nodes | 416 | 1,047 |
| scale-free, 40 nodes | 1,312 | 1,160 |

The machine had 32 cores and a load average of about 100. The last figure is 16% high, and I did not find out why. The same
cluster in a release build, read from `status` every 10 s from its start, gave 910, 1,027, 969, 943, 1,022, 1,039 and 998.
My guess is that a stall of the machine wound the pace up.

## The benchmark began too soon

`bench record` fell 9 to 15% short on 64 nodes. I suspected the machine, whose cores do not cover a burst. A trace of the
root's tallies on 48 nodes of a crowded machine showed the pace falling from 1 to 0.06 in the first 30 s, while the prefixes filled and cost more
than their first guess. It needed 20 s to climb back, and the benchmark began after 10.

Now the pace goes back to where it was once the prefixes are in, and `record` waits for a cycle within 4% of the rate
(`b5ce5e1`). The next six runs were within 2%. The pace still winds down in any long surge: after a partition of 2,400 nodes
it took two minutes to return.

## What else it needed

- The pace does not rise while a quarter of the fleet is half a second behind its schedule. Otherwise an overloaded fleet
  would be asked for ever more.
- Jobs are not paced. One job of the load always gives about 240 events, and a test holds that to within 5%.
- Bursts and link flaps follow the clock, so nodes agree on them without messages.

The tree has one level up to 51 nodes, and nothing larger was measured here.
