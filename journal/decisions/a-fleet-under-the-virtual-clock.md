# A fleet of any size, under the virtual clock

## Problem

`lab bench cost` read the folders of a stopped cluster, and so took a real one first. A thousand nodes take most of 32 cores. Beside other work the hubs starve, their links reset, and the floods that follow keep them starved:
one such run failed while planting, when a hub gave no answer for 30 s. No two runs had the same logs either, so CI could not hold a change to its costs.

## Options

| option | result |
|---|---|
| Real processes with longer ticks and blocks | Not built. Hunts and pages would have another shape. |
| Recorders alone, with a seal made up at the end | Not built. It would be an eighth simulated fleet, and would miss what notaries add to a seal. |
| The simulator as it was | It runs on one thread. At 1 s of CPU for each node, 2,400 would take 40 minutes or more. |
| **The simulator, with the nodes of one millisecond side by side** | Built (`sim/world/rounds.rs`). The benchmark plants its incidents there with the same code as on a cluster. |

No message arrives in the millisecond in which it was sent, so nodes are independent within one. Their outputs are taken in the order of the nodes, which keeps a run repeatable.

## Result

Debug builds, on eight cores that other work shared.

| fleet | time to write |
|---|---|
| 64 nodes, 100 events a second | 40 s. Two runs gave the same counts and digests. |
| 200 nodes, 30 events a second | 205 s of CPU, of which about 45% is signatures |
| 600 nodes, 30 events a second | about 5 minutes |

The test `costs` holds two such fleets to recorded counts. The full rate on 2,400 nodes would take about ten hours of one core and 100 GB, by estimate, so that still needs many machines.
Nobody stalls here, and time stands still while a question runs. So this counts work, and says nothing of waits.
