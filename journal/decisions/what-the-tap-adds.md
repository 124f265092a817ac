# What the tap adds to the wire

**Problem.** Eight public incidents were staged on FRR and BIRD, and each gave a complete answer with a wrong cause or none.
Some were faults of the search. In the others the cause was in no table: the route that a conditional default watches, the leak behind a prefix limit,
and the reason inside a hard reset. Any fix had to work with the old rules beside a new tap, and with the new rules beside an old tap.

## Conditional routes

| option | result |
|---|---|
| Let a default rest on its session, so that its end is `UNSEEN`. | It names no cause. And `why-not` of a default would call every router with a session "filtered". Not built. |
| Log the watched ranges, and join them with `changed route` in a rule. | A range is no key, so each question would read all changes of best paths for up to 245 s, FRR's longest timer. The loss of an upstream is a million of those, and a search stops at 65,536. Not built. |
| The tap counts the watched routes, and logs only the first that comes and the last that goes. | Chosen. A question makes one more lookup in a small table. |

The tap reads only the permitting entries of lists, so it watches a superset. If that is empty, the true set is too. If it errs, it misses a change, and the trail ends as `UNSEEN`.
On FRR 8.4 this traced a default (5.0 s after the withdrawal), an advertise map (5.5 and 8.4 s), an aggregate and a summary, each in both directions.

## Competing paths

The plain rule lets any change of `heard` set off a change of that prefix's best path. But FRR tells the tap up to 50 ms after it tells its peers, so an outside peer's echo of an edit
would often be blamed for it. A third path can matter only through a MED, which counts within one neighboring AS. So the rule asks for a rival from that AS with another MED.

## Echoes

The first plan was a table with the router's own AS, and `Asn not in Path` in each rule. Beside an old tap that table is empty, and every route would be `UNEXPLAINED`.
With `not looped(…)` instead, `why-not` would name the echo as a blocker. The search can see for itself that a ground rests on the key in question, so the rules have nothing for echoes.

## A prefix limit

`changed heard(_, Peer, …)` would read a whole leak, and would match the withdrawals that the reset itself causes. The tap logs the last new prefix as `excess` instead.
It cannot know which prefix passed the limit, since import policy may have refused some.

## Edits that are no guess

In an independent test, all nine incidents whose cause was an edit were marked as guesses, and so looked just like the one that blamed an unused prefix list.
An edit could be taken as tested if it merely names the prefix or the peer, but an unused list can name the prefix too. So only two statements count, whose effect no policy can change:
an own prefix, and a shutdown. Each is logged as a tuple that cites the edit. A change of a route map stays a guess, since testing it means running the policy.

## New tables beside old rules

The tap leaves out the tables that the node's greeting lacks, and asks for a new greeting every 5 s. Starting a new run at a change of rules would have been simpler, but leaves every session blind.
So what it reads from the configuration is spooled again every 5 s. On three routers with old and new taps, the rules were replaced with no gap.

## What stays open

A path with `no-advertise` that comes while the tap is down. The rules now doubt it if the peer's own tap saw it sent, or if that peer already had such a path here.
To doubt it for every blind session would make each missing route a gap after a restart of the tap, and beside GoBGP for good.
Likewise, a tap without `show_config` would have to doubt every prefix that is heard and filtered. Only the daemon's own table, as BMP gives it, can settle either.
