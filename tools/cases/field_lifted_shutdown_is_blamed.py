"""A session is shut at both ends, one end is opened again, and `why-not` blames that end (P11, P82).

Four FRR routers form a chain, and r-0 has the prefix. For maintenance, r-1 shuts its session with r-2, and 7 s later r-2 does the same.
Then r-1 takes its `shutdown` back. `why-not r-3` is complete, exits 0, and its only cause is r-1's `+ neighbor shutdown`, with `tested`.
That line is no longer in r-1's configuration. r-2's, which alone keeps the route away, is in no vertex, although r-2's tap has logged it as
`shutdown(192.0.2.5, added)`. The lifted edit is also blamed if a dead link keeps the session down. Control: only r-2 shuts the session.

Right: r-2's edit is a cause, and r-1's is not a tested one.
Cause: `Inquiry::obstacles` in explain/src/observed/absences.rs takes the change that ended `session(_, "up")` for what keeps it away. No rule of
programs/bgp.rules says that a standing `shutdown` bars a session, and `doubt_obstacles` in tested.rs looks for an undone cause only beside a gap.
"""

import time

from _answer import PREFIX, answered, blames, verdict
from _feed import CONTROL, routers
from _field import CALM, edit, start_frr, tested
from harness import eventually, expect, unstaged

with routers([(0, 1), (1, 2), (2, 3)]) as net:
    start_frr(net, {0: f" network {PREFIX}\n"})
    net.settle(3, f"route({PREFIX})")
    time.sleep(CALM)
    steps = [
        (1, "neighbor 192.0.2.6 shutdown"),
        (2, "neighbor 192.0.2.5 shutdown"),
        (1, "no neighbor 192.0.2.6 shutdown"),
    ]
    for router, line in steps[1:2] if CONTROL else steps:
        edit(net, router, line)
        time.sleep(7)
    answer = answered(net.lab, "why-not", "r-3", PREFIX)
    edit(net, 2, "no neighbor 192.0.2.5 shutdown")
    if not eventually(lambda: "10.4.0.0" in net.vtysh(3, "show bgp ipv4 unicast"), 20):
        unstaged("undoing r-2's edit does not bring the route back")
    lifted = [it for it in tested(answer, "r-1") if "+ neighbor" in it or "added" in it]
    standing = blames(answer, "r-2", "config(") or blames(answer, "r-2", "shutdown(")
    expect(standing and not lifted, f"{verdict(answer)}; tested: {tested(answer)}")
