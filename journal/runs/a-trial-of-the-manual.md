# A trial of the manual

A model that had read only the README, `docs/`, the changelog, the examples in `deploy/` and `--help` played an on-call engineer, with a build of 0.6.0 on one machine.
Each step was done once or twice, on nearly idle nodes. After each runbook on a real cluster, `get` looked for every write that `put` had confirmed.

| what was tried | from the manual alone | confirmed writes |
|---|---|---|
| The tutorial, pasted as a script | Yes, but `faults` ran before the lie was proven, and listed nothing. | |
| Seven nodes with their own keys, `node.toml`, four racks and own rules. A gateway with a token. | Yes | |
| An application, and a feed on two nodes | Yes. The other five nodes made `changes`, `find` and `effects` partial, which only the section on Dask said. | |
| An incident: a server's weight rises while its backup is drained | Yes. `why`, `why-not` and `effects` were true. **`why-late` had wrong waits** for a better value that a filter held up. `960efddc` mends that. | |
| Four saved answers, checked offline | Yes. An edited one was refused. | |
| An empty disk; one node from a backup; a new key | Yes. The order of the steps for the key was a guess. | All there |
| Five of seven nodes from marked backups, and `recover`; twice | Yes | Two logs had no newer copy, lacked their last writes, and were under `LOST`. |
| A newer disk after that, with and without the mark | By a guess, since its node was running on the backup | All came back, a drop too. |
| The same five without marks, and `recover --restored` | Yes | Two logs lacked their last write, and all were under `LOST`. |
| Five empty disks and `recover`; every copy of one log deleted, and `accept-loss` | Yes | Only the three logs with no copy were lost, and were under `LOST`. |
| A liar thrown out and readmitted, in the lab | No. The rebuilt node lied again, until its file in `orders/` was deleted. | Its links were there. |
| 0.5.0 to 0.6.0, one node at a time | Yes. No link was reset, and an answer of 0.5.0 still checked. | All there |
| Three FRR 8.4.4 routers in network namespaces | Yes, but the refresh left the empty sessions blind until their first route. | |
| An archive in a folder | Yes. Only seals had reached it when the trial ended. | |

The rules of the incident were these:

```
rule announce: offer(Lb, Service, Weight) :- serves(Service, Weight), balancer(Lb).
rule choose: pick(Service, Server, Weight) :- backend(Server), offer(Server, Service, Weight), not drained(Server).
```

`pick` has the service as its key, and prefers the lowest weight.

## What the manual lacked

The manual now covers the guesses above, and these:

- Words on the screen: `runner-up`, `on the trigger path`, `in the background`, `OBSERVED`, `FALSE`, `VALID`, the `*` and `-` of `show`, and a plan's `MARKED`, `SEALED`, `ERA` and doubt from 1970.
- What a backup is, and that a `get` about now is complete after a recovery although writes are missing.
- That an edit of a router can bear a later time than its effects.
- The example of a feed gave one of three tables, against the rule below it.

The units for systemd, the web page, S3, Dask, GoBGP and BIRD were not tried.
