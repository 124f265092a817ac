"""A neighbor whose session has never been up makes `why-not` partial, although the cause is elsewhere and fully seen.

r-1 has a session with r-0, and is configured for r-2, a router that is not in service yet: its node runs, its daemon and tap do not.
r-0 withdraws a prefix. `why-not` at r-1 names that edit, and has a GAP at r-2 "on the trigger path", with exit code 3. So does
`why-not` of a prefix that r-0 filters. r-1's own tap has seen that the session with r-2 was never up, so r-2 could have sent nothing.
Control: r-1 has no such neighbor.

Right: the answer is complete, as on 0.6.0, or the gap is in the background.
Cause: `Sighting::Tried` (dd8512ef) gives `neighbor` at the first SYN, and the rule `link` reads `sent ... at Node` before `session(Peer, "up")`.
"""

import time

from _feed import CONTROL, frr_tap, routers
from harness import eventually, expect, unstaged


def neighbor(address: str, number: int) -> str:
    return f" neighbor {address} remote-as {number}\n neighbor {address} timers connect 1\n"


with routers([(0, 1), (2, 1)]) as net:
    for router in (0, 1):
        net.tap(router, net.show_frr(router))
    time.sleep(2)
    net.frr(
        0,
        frr_tap(0) + neighbor("192.0.2.2", 65001) + " network 10.4.0.0/16\n network 10.5.0.0/16\n",
    )
    net.frr(
        1,
        frr_tap(1)
        + neighbor("192.0.2.1", 65000)
        + ("" if CONTROL else neighbor("192.0.2.5", 65002)),
    )
    if not eventually(lambda: net.get(1, "route(10.4.0.0/16)").get("tuples")):
        unstaged("no route")
    time.sleep(18)
    net.vtysh(0, "configure", "router bgp 65000", "no network 10.4.0.0/16")
    time.sleep(6)
    done = net.lab.run("why-not", "r-1", "10.4.0.0/16")
    print(done.stdout)
    expect(
        done.returncode == 0, "the session with r-2 was never up, and the answer has a gap there"
    )
