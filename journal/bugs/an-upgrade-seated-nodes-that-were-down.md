# An upgrade of the roster seated nodes that were down

**Found by** an independent test of the upgrade from 0.6.0, in `upgrade_seats_dead_nodes`.

**How it showed.** Nine nodes in three racks had a roster in format 5. Four were down, but five of the seven notaries ran, and writes were confirmed.
`roster upgrade` exited 0. Format 6 seats all nine and needs six, so the sealing stopped.

**Cause.** Two checks took it that only a change of nodes or racks moves seats. `Step::check_notaries` skipped its count of the new notaries for any other change, and `roster upgrade` counted the old ones.
Format 6 is the first that moves seats by itself.

**Fix.** `Step` compares the notaries and the quorum of the two versions, whatever made them differ, and every roster command goes through it.
`roster upgrade` takes a format only if the old and the new notaries both have a quorum running. Otherwise it stops at an earlier format, and names the nodes to start.

Two more mistakes of the kind were found by reading, and have no test of their own:

- A version with the same notaries and a larger quorum was not counted. Three racks allow that, since their seats are not a function of the number of liars.
- A change that only moves seats passed for urgent, as a new key does, and so went out unchecked while the notaries had no quorum.

**Test.** `a_format_that_moves_seats_waits_for_a_quorum_of_the_new_notaries` in `inquest/tests/deploy/upgrades.rs`, for `roster upgrade` and `roster push`.

**Cost.** A fleet with many nodes down stays in format 5 until they are started or retired.
