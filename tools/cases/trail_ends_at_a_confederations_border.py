"""`why` no longer follows a route out of a confederation.

Four FRRs in a row: r-0 (AS 65000), the members r-1 and r-2 of the confederation 65100, and r-3 (AS 65003). No policy is set.
r-0 originates a prefix. `why` at r-3 stops at r-2 with UNEXPLAINED, and never reaches r-0's edit.
Control: r-1 and r-2 are plain ASes.

Right (P63): `why` follows the route to its cause. 0.6.0 does.
Cause: since dd8512ef `path_attributes` in crates/tap/src/bgp.rs keeps the members in `route`, and the daemon strips them at the border.
No rule in programs/bgp.rules fits that, except `remove_private` if the members are private and all other numbers are public.
"""

import time

from _feed import CONTROL, asn, frr_tap, routers
from harness import expect, root_causes

PEERS = {
    0: [("192.0.2.2", 1)],
    1: [("192.0.2.1", 0), ("192.0.2.6", 2)],
    2: [("192.0.2.5", 1), ("192.0.2.10", 3)],
    3: [("192.0.2.9", 2)],
}
MEMBERS = () if CONTROL else (1, 2)

with routers([(0, 1), (1, 2), (2, 3)]) as net:
    for router in PEERS:
        net.tap(router, net.show_frr(router))
    time.sleep(2)
    for router, peers in PEERS.items():
        config = frr_tap(router)
        if router in MEMBERS:
            config += (
                f" bgp confederation identifier 65100\n bgp confederation peers {asn(3 - router)}\n"
            )
        for address, peer in peers:
            number = 65100 if peer in MEMBERS and router not in MEMBERS else asn(peer)
            config += f" neighbor {address} remote-as {number}\n neighbor {address} timers connect 1\n neighbor {address} next-hop-self\n"
        net.frr(router, config + (" network 10.9.0.0/16\n" if router == 0 else ""))
    net.settle(3, "route(10.9.0.0/16)")
    time.sleep(17)
    net.vtysh(0, "configure", "router bgp 65000", "network 10.4.0.0/16")
    net.settle(3, "route(10.4.0.0/16)")
    time.sleep(4)
    print(net.lab.run("why", "r-3", "10.4.0.0/16").stdout)
    causes = [it["node"] for it in root_causes(net.lab.ask("why", "r-3", "10.4.0.0/16"))]
    net.vtysh(0, "configure", "router bgp 65000", "no network 10.4.0.0/16")
    time.sleep(6)
    print(net.lab.run("why-not", "r-3", "10.4.0.0/16").stdout)
    expect("r-0" in causes, f"r-0 originated the prefix, and the causes are at {causes}")
