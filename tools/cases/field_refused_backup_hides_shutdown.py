"""A router refuses a backup path, and `why-not` then misses the shut session on the primary, or blames one that is up again (P11, P82).

FRR in a square. r-0's prefixes reach r-3 through r-1, and r-3 has always refused those from r-2. r-1 shuts its session with r-0, and r-0 adds a second prefix.
`why-not r-3` of that one has only "r-3 had no route, although it had heard", and not the shutdown. Then r-3 shuts its own session with r-1, and r-1 opens its one
again. `why-not r-3` of the first prefix is complete, exits 0, and its only cause, with `tested`, is r-1's shutdown, although that session is up and r-1 has the route.
r-3's shutdown, which alone keeps the route away, is in no vertex. Control: r-2 sends nothing to r-3.

Right: each answer names the shutdown that stands, and the lifted one is no tested cause.
Cause: `Inquiry::obstacles` in explain/src/observed/absences.rs follows no other peer once one `heard` stands, and `withheld` takes the route's last removal for the cause.
"""

import time

from _answer import PREFIX, answered, blames, verdict
from _feed import CONTROL, routers
from _field import edit, start_frr, tested
from harness import Json, eventually, expect, unstaged

SECOND = "10.6.0.0/16"
REFUSER, SESSION = (
    (2, "192.0.2.14 route-map NONE out") if CONTROL else (3, "192.0.2.13 route-map NONE in")
)


def names(answer: Json, node: str) -> bool:
    return blames(answer, node, "config(") or blames(answer, node, "shutdown(")


with routers([(0, 1), (0, 2), (1, 3), (2, 3)]) as net:
    start_frr(
        net, {0: f" network {PREFIX}\n", REFUSER: f" neighbor {SESSION}\nroute-map NONE deny 10\n"}
    )
    net.settle(3, f"route({PREFIX}, 192.0.2.9)")
    time.sleep(6)
    edit(net, 1, "neighbor 192.0.2.1 shutdown")
    time.sleep(6)
    edit(net, 0, "address-family ipv4 unicast", f"network {SECOND}")
    time.sleep(6)
    new = answered(net.lab, "why-not", "r-3", SECOND)
    edit(net, 3, "neighbor 192.0.2.9 shutdown")
    time.sleep(6)
    edit(net, 1, "no neighbor 192.0.2.1 shutdown")
    net.settle(1, f"route({PREFIX}, 192.0.2.1)")
    time.sleep(6)
    old = answered(net.lab, "why-not", "r-3", PREFIX)
    edit(net, 3, "no neighbor 192.0.2.9 shutdown")
    if not eventually(lambda: "10.4.0.0" in net.vtysh(3, "show bgp ipv4 unicast"), 20):
        unstaged("undoing r-3's edit does not bring the route back")
    lifted = [it for it in tested(old, "r-1") if "+ neighbor" in it or "added" in it]
    expect(
        names(new, "r-1") and names(old, "r-3") and not lifted,
        f"new prefix: {verdict(new)}; old prefix: {verdict(old)}; tested: {tested(old)}",
    )
